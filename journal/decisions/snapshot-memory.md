# Snapshots without a compiled topology

**Problem.** A compiled topology takes 1.3 kB for each overlap. A save held one, a restore two, and the controller a third.

The commands now keep the outline and a table of memberships, 16 bytes for each tile of each strip. A save and the controller define the tiles 500 at a time.
A restore defines none: it derives origins and deciding tiles from the table, and compares only the blocks of overlaps that differ.

**Measured** once each, with 20,000 tiles, 400,000 overlaps and 10,562,700 keys on 24 nodes of one overloaded host.

| Command | Before | After |
|---|---|---|
| `save` | 1,795 MB, 77 CPU-s | 615 MB, 75 CPU-s |
| `restore`, blocks of 32 KiB | not measured | 525 MB, 121 CPU-s |
| `restore`, blocks of 8 KiB, into a stub | | 133 MB live, 46 CPU-s |

A restore decompresses one block for each strip of each tile. The smaller blocks make the file 6% larger. The memory still grows with the topology.

The first restore failed. A node was late, and one plan placed 6,946 new tiles anew, scanning 2,500 placements for each. The controller stalled until
the command gave up. A plan now scans each node once. The repeat, still without that change, took 224 s.

## Later changes

A save now keeps its table of segments in a file, and both commands collect garbage once their heap has grown by 30%. The client also asked one more
node for all routes every 100 ms, and decoded every response, which took a save to 770 MB. It now waits 500 ms in a large cluster.

| Command | Before, about one runnable thread for each core | After, four to six |
|---|---|---|
| `save` | 42 s, 575 MB | 95 s, 434 MB, 122 CPU-s |
| `restore` | 66 s, 368 MB | 194 s, 281 MB, 94 CPU-s |

These are single runs, and the loads make their times incomparable. The nodes of the second run counted 3,630 failovers by the end of the restore.

## What still grows

With 4,000 tiles and 2,112,700 keys on four nodes of a busy host, one save took 18 s and 187 MB, and one restore 17 s and 87 MB. Into a stub, the restore kept 27 MB, or 7 kB for each tile:

| Live memory | Share |
|---|---|
| The compressed topologies of the snapshot and of the cluster | 26% |
| Their two tables of memberships | 21% |
| Their routes | 12% |
| A map of each strip's number of tiles | 9%; removed, since the table has it |
| The strips of each tile | 8% |

No part dominates, so constant memory would need both topologies on disk. That was not built. Decompressing a block for each strip of each tile takes 43% of the CPU time.
