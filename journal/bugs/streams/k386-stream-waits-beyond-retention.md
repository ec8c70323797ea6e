# K386: a stream without a cursor waits beyond the retention

**Found by** an independent model-run test of the fix of [K315](k315-cursor-fails-although-backup-retains.md), on real processes. That fix caused it.

**Symptom.** One backup was dead for ten retention periods while the owner kept evicting. A new stream had no part and no error. It began once the writes stopped, or the machine was declared lost or replaced.

**Cause**, from the code. `searchRemotely` waits for every offset from `expiredEnd` up to the floor while a replica is silent. `expiredEnd` trails the moving floor, so that range never empties, although the dead node cannot have its later bytes.

**Still open.** No fix was tried. The wait stays, because without it the stream silently omitted retained changes. A fix must know since when the replica has been silent without a break.

**Test.** `stream_waits_beyond_retention.py` is expected to fail.
