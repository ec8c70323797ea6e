# K74: a copied log was installed in one disk write

**Found by** an independent model-run test of storage.

**Symptom.** A tile of 200 MB moved to a node whose disk writes 125 MB/s. The node declared its disk slow, and writes to its other tiles failed.

**Cause.** A replica must take an epoch atomically with its log, so it collected the log in memory and stored it as one entry. Every commit of the node waited for that write.
A candidate that fetched a long log did the same.

**Fix.** Both store the bytes in the replica's staging area, a catch-up message at a time. The entry that installs the epoch refers to them. A checkpoint includes the area, and a start discards it.

**Rejected.** Appending to the log itself under an empty header needs no new entry type. It fails for a replica that holds an earlier log, which must stay intact until the copy is complete.

**Regression.** An independent model-run test moved 200 MB to a disk of 200 MiB. The staged bytes filled it, and left no space for the checkpoint that would free them after the move was abandoned.
The daemon now checks with each staged part that the rest of all copies, a checkpoint after them and 32 MiB fit. If not, the rest stays in memory and is stored in one write, with the delay described above.

**Second cause.** On a busy host the target's disk was still judged to stall repeatedly, and a write ended as unknown in the handover. A disk of 10 MB/s reproduced that, and the move then began again without end.
The copy grew the log fast, which made the checkpoint and the spare segment urgent. Each append of 256 KiB then waited for 512 KiB of both, 130 ms in all.
Staged bytes no longer count as growth of the log, so those files keep their pace of 3 MiB/s.
The move now ends with no failed write and no verdict at 10 MB/s, and at 20 MB/s with 8 ms for each flush. Neither had ended within 200 s.

A disk that needs over 50 ms for each 256 KiB of the copy alone can still count as slow.

**Cost.** The stored format has two more entry types. A copy waits for an fsync after each catch-up message. A checkpoint during a copy frees its space later.

**Tests.** `TestMovedLogIsStoredInSmallWrites`, `TestCopyIsNotStagedOnADiskWithLittleSpace`, `TestLackOfRequiredSpaceIsReported`, `TestCopiedLogMakesNoCheckpointUrgent` and `TestAdoptedLogIsStoredInSmallWrites`.
