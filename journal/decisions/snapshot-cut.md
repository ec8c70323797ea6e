# A snapshot is log prefixes, own tails and floors (P14, K179)

**Problem.** The documented backup copied one machine's directories at a time. A request that committed between two copies came back with
its border cell, from the neighbour's log, and without its private cell, and was reported as agreed. A backup must not pause the cluster,
and tiles share no clock.

**Options.** A model of three tiles ran 100,000 schedules.

| Option | Result |
|---|---|
| Export each tile's cells | 81,446 runs split a request, and 17 revived a purged value |
| Raise each register's floor to its tile's watermark, and add each tile's own writes until all tiles are copied (chosen) | none of either |
| Marker messages (Chandy-Lamport) | not built: every exchange and broadcast would carry a marker, and a new owner would have to know it |

`internal/core/cut/cut.go` has the argument. The nodes only serve committed log bytes, so a save changes no log and no peer message.

**What the model missed.** It judged only values that were dead when the save began. A write's record names only the live writes that it
supersedes. If the tile had learned a third tile's write in its tail, which is left out, the value before that one came back as a false
conflict. An own write now brings the latest earlier register that it supersedes wholly. Without that rule, 3 of 1,500 randomized seeds fail.
Taking the *last* register would be wrong: a learned write can precede an own write in the log and still be concurrent with it.

**Keeping the tail.** A busy log is rewritten and trimmed every few seconds, sooner than a save ends.

| Option | Why not, or cost |
|---|---|
| Copy a trimmed tile again | Each new prefix needs new tails from all tiles, so a busy cluster may never finish. It remains as the fallback. |
| A buffer of own writes at the owner | It ends with each failover or handover, and adds work to every write. |
| Suspend trims during a save | The busiest log grows by about 225 kB/s, which lengthens its failover and reaches the limit of 16 MiB in a long save. |
| A hold at the reader's cursor for 30 s, renewed every 10 s (chosen) | After a save, logs are not trimmed for 30 s. The backups keep the same bytes, so the next owner continues the cursor. |

A cursor that ended with its owner epoch would have needed no argument about histories. But a measured run on 24 machines had about ten
changes of owner a second, and each would have cost a round of tails. So the cursor names its epoch, and the header's ancestors decide.

**The file.** Strips are sorted by ID in Zstandard blocks of 32 KiB, each with its own CRC, and a SHA-256 ends the file. It has no stored
index, because a restore must verify every byte first anyway, and that pass builds one. Floors are dropped: all members restart with the
same cells, so one watermark for each strip says the same.

**Token.** The read token can read every cell, but a log also has deleted values and producer IDs, and a reader delays trims. So `save` needs
the write token. It is refused before the finalization, like every new feature, although it changes no format.

**Measured**, on a host that other jobs overloaded, so only CPU time and sizes count:

| Cluster | Logs copied | File | Saver's CPU | Saver's peak memory |
|---|---|---|---|---|
| 2,000 tiles, 1,056,450 keys | 41.5 MB | 13.7 MB | 10.9 s | 259 MB |
| 200 tiles, 105,825 keys | 4.3 MB | 1.4 MB | 1.4 s | 76 MB |
| 200 tiles, 1,693,200 keys | 108 MB | 17.2 MB | 13.9 s | 128 MB |

The first cost its six nodes about 2 CPU-s together, or 0.5 ms for each call. The pacer therefore counts a call as 16 KiB of its rate.
The merge alone, on synthetic logs of 20,000 tiles and 10,562,700 keys, took 66 CPU-s and 808 MB of temporary data. It raised the peak memory
by 119 MB above the 1,309 MB of generating and compiling that topology.

**A wrong first version.** Retries waited in the same queue as first reads. With 100 tiles on silent nodes, a save with a timeout of 5 s had
not ended after 10 s, because a tile's timeout was checked only at its next turn. Retries now go first.
