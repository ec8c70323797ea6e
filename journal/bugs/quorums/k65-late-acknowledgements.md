# K65: writes were accepted although no disk could commit them

**Found by** an independent model-run test of storage faults.

**Symptom.** With fsyncs of 1.2 s on both backups, writes were accepted and ended as unknown. With all three disks hung, one refusal took 1 s.

**Cause.** Any acknowledgement ended a backup's silence, however late, and an empty append was acknowledged without a write. An owner with a hung disk also stepped down when no other disk was better, and the server then waited for a successor.

**Fix.** Only an acknowledgement within 900 ms ends a silence, and after a stalled write an acknowledgement waits for a write of its own. An owner stays while the disks of all its partners are stalled too.

**Cost.** A backup whose disk has stalled returns one fsync later.

**Tests.** `TestWritesAreRefusedWhileBothBackupsAreTooSlowToCommit` and `TestOwnerStaysWhileEveryDiskHangs`.
