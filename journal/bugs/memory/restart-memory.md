# K52: a restart needed more memory than the running node

**Found by** an independent model-run test of the storage.

**Symptom.** A node that ran within 200 MiB exceeded that limit while it restarted.

**Cause.** `Open` held all files in memory, up to three checkpoints' worth and the preallocated zeros, so that it could verify them before the first replay.

**Fix.** It reads the files twice through a small buffer: once to verify them, and once to replay them. The second pass checks each checksum again,
and ends the start if a file has changed.

**Cost.** A second read, usually from the page cache. The one conversion from format 1 or 2 still holds all blocks.

**Test.** `TestReplayDoesNotHoldTheDirectoryInMemory`.
