# K293: An owner that slowed down gradually kept tiles that it could not serve

**Found by** a model-run test of overloads on one host.

**Symptom.** A node's CPU share fell from 0.15 to 0.03 cores within 12 s. It acknowledged nothing for 24 s, beside two healthy backups.

**Cause.** Only an unanswered probe caused a failover. The event loop runs ahead of the clients, so it still answered, and its lag notices postponed the verdict. No health verdict covers a lack of CPU time.

**Fix.** Such an owner sheds its tiles; `replication/shedding.go` has the rules. They use only the lag notices, so nothing is shed before a cluster has those.

**What failed on the way.**

- A health verdict after 2 s of lag moved all tiles at once. On 216 machines with a site down, it made 16,485 handovers and failed 9% of the writes instead of 1.9%. A tile now needs two backups with room, so it stays while one is down.
- Shedding from a lag of half of the time tripled the failed writes of 24 loaded nodes without spare CPU time. A node still served everything at 39%, and collapsed above 90%. Its backups looked idle until 30% above their own collapse.
  Shedding now needs over 80%, and a backup that collapses gives the tiles back.
- Rounds that waited for each other took 15 s on a node whose iterations lasted 1 s. Rounds now grow with the elapsed time, and such a node resigns without a handover.
- A very slow node sends few notices, so it seemed to have room, and got tiles back that it then kept. An unbroken series now counts too.

**Result.** These are single runs on one busy host, with CPU shares that signals enforce. 18 nodes had 80 tiles and 800 writes a second each, and about half of them had 80, 60 or 30% of their share at a time. The first row preceded the last two changes above.

| Share of a core | Failed writes without shedding | With it |
|---|---|---|
| 0.22, for 60 s | 39,432 of 864,000 | 15,204 |
| 0.22 with balancing, for 45 s | 2,716 of 643,000 | 1,118 |
| 0.16, which cannot carry a failover, for 45 s | 8,052 of 645,000 | 11,176 |

**Cost.** Without spare CPU time, the attempts can make an overload somewhat worse. A node's room for tiles shows only when it has them, so a few return to a node that is still slow, ever more rarely, and are late for a second or two.
The backups of a node that lost 80% of its share served its tiles after about 3 s, or about 5 s if its packets took most of the rest.

**A surge.** In a rush hour on 216 machines, 25 nodes shed tiles, among them backups of the district's nodes, and 3.7% of the writes failed. Two of the district's nodes that shed had 86% of those, and stayed saturated: one gave 62 tiles away and had them back 2 to 8 s later.
Most of these processes got 0.3 to 0.5 cores, against 0.27 before, while those on machines with over half of their time stolen got at most 0.25. A node therefore sheds only below 0.25 cores, below 80% of its average over a minute, or [beside idle backups](k403-slow-owner-fails-reads.md). The effect on real machines has not been measured.

**Not covered.** A backup that has room for its own tiles and no more looks like one with room for all until it takes some. Sparing the first means never shedding, which is this bug. Backups of 0971154d return the tiles after 2 s, whatever the node's lag.

**Tests.** `operations/shedding_test.go`. `shedding_to_full_backups` in `test/knownbugs` shows the late writes of a backup's own tile, and is expected to fail.
