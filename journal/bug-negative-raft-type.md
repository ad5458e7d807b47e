# A Raft message of a negative type made a node panic

Fixed. **Found by** `FuzzHandleMessage`, once a new message had changed its samples.

`raft.IsResponseMsg` uses the type as an index, and checks only its upper bound. A member now drops such a message first. Only a faulty member of the same group can send one.

**Test.** `TestRaftMessageOfANegativeTypeIsDropped`.
