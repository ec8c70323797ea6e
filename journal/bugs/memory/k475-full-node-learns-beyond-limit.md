# K475: a full node exceeds its limit before a purge

**Found by** a model-run test of the recovery of [K298](k298-purge-waits-for-memory.md), on real processes. Open.

**Symptom.** After the deletes, the fullest node had 156 to 160 MiB of anonymous memory under a limit of 100. With fewer keys than fill a node it had 95.

**Cause.** The tile learns until the ledger counts the whole limit, which leaves the collector no room. In one run the ledger had 102 MiB and the heap 130, with 96,000 cells in backlogs.

**Not fixed.** A lower bound leaves more tiles that never purge, which is the open part of K298.

A heap profile shows no uncounted memory: at the peak the heap had 127 MiB and the ledger 129. The learned keys take it to about the limit. The deletes and purges then add 25 MiB of replaced states for `atVersion`, and 8 MiB of log.

**Failed attempt.** With 1 MiB of those states while the node was out of memory, the peak was 125 and 127 MiB instead of 152. That still exceeds the limit, and breaks the promise of 64 MiB for `atVersion`, so it was not kept.

**Test.** `full_node_learns_beyond_limit.py` is expected to fail.
