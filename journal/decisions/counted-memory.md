# Memory is counted and reserved

## Problem

A node measured its live heap after each garbage collection, and refused writes from 80% and 90% of `GOMEMLIMIT`. The measurement came after the
allocation, so it could not say whether a load, a copy or a log rewrite would fit. K52, K108, K126, K127 and K141 all follow from that, and the
backoff of K126 only spaced the failures out. Without a cgroup limit there was no guard, and each node of a cgroup took 75% of all of it (K191).
After the loss of a site, every survivor needs half as much again, and nothing said beforehand that it could not have it.

## Decision

Each node sums its logs, cells, history and definitions every 100 ms, and adds reservations. Package `memory` has the division of the limit.

| Question | Chosen | Rejected |
|---|---|---|
| How to count | Visit every replica. A write only adds an upper bound, and forces a count when that reaches a mark. | Exact counters. Preloads, elections and owners are dropped on a dozen paths, and one missed release would refuse writes for ever. |
| Memory for a rewrite | Every log reserves its next rewrite all the time. | Asking the backups before each rewrite. A full replica would refuse the rewrite that frees it. |
| How a backup knows a tile's size | The owner adds it to a probe when it has changed by a sixteenth. | Twice the log's length, which doubles during a rewrite, and says nothing about cells: they take between 1 and 15 times the log. A new message, which would work only after the finalization. |
| Who decides whether a tile fits | The receiving node, in each acknowledgement and election answer. The controller plans with reported spare bytes. | The owner, from the backup's free bytes. Two owners would both see the same bytes free. |
| A full backup | Its owner suspends it while the other can commit. It resumes only when it has reserved what it lacks. | The attempt in k108-full-backup-stops-writes.md, which lacked the sizes, and so repaired onto one small node after another. |
| A second copy for a new definition | A backup takes the tile meanwhile. | Changing the definition in place, which needs a second implementation of loading. |
| A failover | The ranking passes over a voter without memory if another has it. Otherwise it is as before. | Refusing it, which would turn one failure into an outage. |

The count of a tile's cells was 1.00 of the heap that dropping it freed with 100,000 short values, and 1.04 with 5,000 values of 2 kB.
The healthy path gains two comparisons and one sum for each write and append, and no byte in an append or its acknowledgement.

| Script | Before | After |
|---|---|---|
| K52, a backup with 128 MiB | up to 214 MiB | 125 MiB, and no refusal |
| K108, a backup with 64 MiB | refused until it was stopped | all 400 requests committed |
| K127, an owner with 256 MiB | 300 MiB, and failed writes | 254 MiB, and none |
| K126, K141 | refusals at the small node | none |
| K191, four nodes in 1 GiB | 3 GiB together | 768 MiB |

## What the simulator found

A new kind of run lets the data outgrow one machine, and sums that machine's bytes itself. In the first 3,000 seeds it found three errors, and later a fourth:

- Reordered acknowledgements make a healthy backup "catch up" for a millisecond. The suspended one then got 250 kB, and exceeded its limit. A lagging backup
  now stays suspended while the other merely answers, and never gets a copy that exceeds its whole limit.
- A neighbour's cells grew a tile by its whole limit between two counts. They are now charged like writes.
- Unlogged cells doubled when a handover logged them. They now reserve their records.
- A tile whose last backup was full refused its clients, but went on logging its neighbours' new keys. It now refuses those too.

A first estimate of the fixed costs was 0.39 of the heap of a mesh without cells: it left out the definitions, which every replica holds.

## Costs

- Long values need three copies at the owner instead of two, counting the reservation, so a node refuses them sooner than before. It used to exceed its limit instead.
- Equal shares can be too small for the one large node of a machine. `GOMEMLIMIT` overrides them.
- A suspended backup is a failed replica. If a second one fails and the first is too far behind to hold the log, the tile waits.
- The appends that are on their way when a backup fills up still arrive. The checker allows for one, of 256 KiB; three of 480 runs needed up to 53 kB of that.
- Backlogs, watches and the clients' third are not counted. A node whose tiles and clients are both at their limits exceeds `GOMEMLIMIT` by up to 18%, which the cgroup's last quarter covers.
