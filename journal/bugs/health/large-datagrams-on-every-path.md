# All tiles stopped if every path dropped large datagrams

**Found by** an independent model-run test of [the fix for two sites](large-datagrams-between-two-sites.md), on real processes. That fix had caused it.

**Symptom.** Every path dropped packets above 1,000 bytes. After a large write to each tile, the owners changed hundreds of times. Then no tile had an owner, and small writes failed too.

**Causes and fixes.**

- Each owner reached neither backup with large datagrams, and handed its tile over at once. Such a handover now needs an abort in the same owner epoch. A node makes at most three in a row for one tile, and then one a minute.
- The loop filled each header with 12 ancestors. The election answers of four logs then shared one datagram above the limit, and so did all their retries. On a path that is known to drop large datagrams, messages now share a packet only up to 576 bytes.
- An owner aborts before it resigns, and its successor can win without seeing that abort. The former owner's epoch was then no ancestor of the new one, so it needed the whole log again, in large datagrams. If the third replica lagged, the new epoch never committed. A replica now keeps the prefix that both logs have from the epoch before the abort.

**Failed attempt.** The limit on handovers alone left tiles without service in 8 of 12 simulated runs.

**Cost.** Without a verdict on its node, each tile loses one write before it moves. While large writes keep failing on every path, a tile changes its owner up to three times a minute, after nine at first.

**Not covered.** A large write cannot commit if no path carries it, and a replica that lacks more than one small datagram may not catch up until its path is repaired.

**Tests.** `TestSmallWritesCommitIfEveryPathDropsLargeDatagrams` fails without any one of the three fixes. `TestCommonLengthAfterAnAbortThatTheElectionMissed` covers the third.
