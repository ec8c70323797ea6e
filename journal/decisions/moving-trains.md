# A workload of moving trains

**Problem.** The city load rewrites a fixed set of keys, so it showed none of the growth that a railway causes.

**Choice.** A separate command, whose gateways act only on what their watches show. The city load's checker keeps 150 bytes for each write
and assumes fixed keys; this one keeps a few counters for each trip. A trip's progress is a single number, so every cell maps to one step, and a deleted
value that returns is a step count that falls. Preconditions on every write check the versions.

The year is compressed into 180 s. At the default purge delay, the deleted keys of two to three months would be present at any time, so the published
run uses 1 s. The default was not measured at that rate. [The figures](../measurements/performance-growth.md) are in the manual.

**What the workloads found.**

- The Go client joined the parts of an interrupted watch event to the snapshot that replaced them, and lost the snapshot's flag. This was found by reading, and is harmless only while no key is ever removed.
- With 256 cells in each purge step, 3,000,000 keys still filled a 47 MB read after a minute, because each step waits for a commit. With steps of 1/64 of the
  garbage, up to 4,096, the read is back to 58 KB by then. Removing the cells still takes about 90 s on a busy machine; the cause was not profiled.
- The balancer moved the tile with 3,000,000 cells, and the takeover blocked the event loop for over a second, which caused a chain of failovers. The first two runs had it; after logs were loaded in parts and large tiles left in place, six runs had no failover.
- Two minutes after the deletes, 860 to 890 MB were resident, against 89 at the start. Resliced lists kept the purged cells; without that, 184 MB.
- A key of 800 writers is cheap only after the watermark has passed its entries.
