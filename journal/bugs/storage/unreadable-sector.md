# K41: one unreadable sector stopped every start

**Found by** an independent model-run test of the storage.

**Symptom.** A node whose log had a sector that fails with `EIO` exited at each start, although a sector with wrong content led to a recovery.

**Cause.** Only a missing file or a wrong checksum counted as damage, both in the reader and in `setFilesAside`.

**Fix.** `classifyReadError` also counts the errors for a bad sector and for corrupt metadata. Errors that say nothing about the
content, such as `EACCES` or `ENOMEM`, still end the start and change nothing.

**Cost.** A transient `EIO` on a disk that still accepts renames now uses up that machine's disk fault.

**Test.** `TestUnreadableSectorIsDamage`.
