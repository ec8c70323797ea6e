# K361 and K362: a full backup took further records while the other caught up

**Found by** the randomized simulator, in 2 of 30,000 fresh seeds. K361 came with the fix of [K298](k298-purge-waits-for-memory.md), so no release had it. 0971154d has K362.

**Symptom.** A node held 1.5 times its memory limit in logs. In a scenario, its tile also refused writes for 33 s after the other backup had returned from an outage of 30 s.

**Cause.** An owner suspends a full backup only once the other can commit.

- K361: a change of owner let the tile grow by a quarter and 2 MiB. Only the owner's own limit bounded that, and the new records kept the other backup behind.
- K362: the other's catch-up was paced, since the full one counted as a backup that commits. Log rewrites went to the full one meanwhile.

**Fix.** That growth waits while a backup with memory is catching up, and such a catch-up is not paced. The writes in the scenario resume after 1.5 s.

**Cost.** The catch-up then uses the whole gossip budget. Until it ends, the tile's overlaps with a new owner are unsettled. If the other backup is down, the full one still takes the growth.

**Tests.** `scenario/full_backup_test.go`. Without the fix of K361, the full backup gains 511 kB.
