# A running node missed bad sectors outside its records

**Found by** an independent model-run test of the storage, which tried to break the [check of a running node's files](unnoticed-file-loss.md).

**Symptom.** One sector of each machine in turn became unreadable, in the manifest or in a segment's unused space. Status kept reporting redundancy, and after a power cut all three nodes set their files aside.

**Cause.** The scrub read only the blocks, but `Open` also reads the manifest and every segment to its end.

**Fix.** A scrub that bypasses the page cache evicts and reads those too.

**Cost.** Such a scrub reads each segment up to twice. Its mean rate is unchanged, so it comes less often.

**Test.** `TestUncachedScrubFindsEverySectorThatOpenRejects`.
