package wire

//msgp:tuple CopyReceivedNotice

// CopyReceivedNotice tells the sender of a large PutRequest that the holder serves the object, but has not synced it yet.
type CopyReceivedNotice struct {
	Seed Seed
}
