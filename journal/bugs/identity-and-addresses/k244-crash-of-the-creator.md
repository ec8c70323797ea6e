# K244: no cluster formed after a crash of its creator

**Found by** a model-run review of the [note that a creator writes](../../decisions/one-time-creation.md#a-crash-of-the-creator).

**Symptom.** A creator crashed after it had stored the first revision, and before its host had recorded the cluster. With `--abandon`, or on a host that keeps no record, it then waited for a running cluster, and its empty peers waited for it.

**Cause.** The note took the place of a missing record, so it could not stand beside that of the abandoned cluster. Every other node had the same window when it joined the new cluster: the old record then isolated it.

**Fix.**

- The note is a file of its own, and every empty node writes it before it stores its first state. It also holds the origins of the records at that time, so it admits nothing once a third cluster has run on the host.
- A host without a record admits a directory that has the first revision and no log, if the node has `--bootstrap`. The flag would create an equal cluster on an empty directory, so this permits nothing new.

A host that keeps no record and has no such flag needs `--identity` after this crash, as after any other stop of its cluster. Nothing there distinguishes the directory from another cluster's (K242).

**Cost.** Two fsyncs when a node joins a cluster that its host has not recorded, and one when the record replaces the note.

**Tests.** `TestCreatorServesAfterACrashBeforeItsRecord`, `TestPreparedOriginAdmitsOnlyTheCreatorsNextStart` and `creator_without_record_waits.py`.
