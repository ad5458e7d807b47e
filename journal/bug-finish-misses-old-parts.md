# `import finish` cannot see the parts of the previous release

Open. An independent test of repeated commands saw it once, and `TestFinishNoticesAMissingPartOfThePreviousRelease` shows it with a part that records no job.

Such a part records nothing but its keys, and a shard without keys may have had none in the input. So a finish accepts any run that has stored a key. A refusal would leave those programs no way to succeed, and no other fix was built.
