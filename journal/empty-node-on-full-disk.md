# An empty node exited on a full disk

**Found by** a review of the storage, and shown with a wiped node on a full tmpfs.

**Cause.** Only a running node waited for space. `Open` could not create the first files, and its error ended the process.

**Fix.** The node logs the cause, and tries again each second until it is stopped. It opens no port meanwhile.

**Test.** `TestEmptyNodeWaitsForSpaceUntilItIsStopped`.
