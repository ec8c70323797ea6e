# An empty node exited on a full disk

**Found by** a model-run review of the storage, and shown with a wiped node on a full tmpfs.

**Symptom.** The node exited at its start.

**Cause.** Only a running node waited for space. `Open` could not create the first files, and its error ended the process.

**Fix.** The node logs the cause, and tries again each second until it is stopped. It opens no port meanwhile.

**Cost.** Such a node no longer exits, so only its log shows why it waits.

**Test.** `TestEmptyNodeWaitsForSpaceUntilItIsStopped`.
