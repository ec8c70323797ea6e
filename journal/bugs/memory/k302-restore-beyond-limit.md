# K302: a restore into nodes that are too small succeeds

**Found by** an independent model-run test of data volumes.

**Symptom.** Three million cells were restored into three nodes with a limit of 96 MiB, which then took 304 MiB.

**Cause.** A closed tile builds no cells, so its node counted only the compressed log. Nothing could refuse the load that follows the restore.

**Fix.** A closed tile counts the cells of its parts, and reports their memory like an open one. A node refuses further parts from 85% of its limit, not 75%, so that
the snapshot of a full cluster fits on equal machines. The command used to repeat that refusal until its timeout. It now fails once no part has committed for 10 s.
The same run is refused at 102 MiB.

**Cost.** A restore that only fitted beyond the limit needs a higher one.

**Tests.** `TestRestoreReservesTheCellsOfClosedTiles` and `TestOnlyALastingLackOfMemoryEndsTheRestore`.
