# Does the shedding for waiting requests harm on real machines?

**Question.** Since [K403](../bugs/overload/k403-slow-owner-fails-reads.md), a saturated node with under 0.8 cores may hand tiles over, and since K460 its timeouts follow its queue.
A saturated process on a one-core machine gets 0.3 to 0.5 cores, and an earlier shedding passed its script and then caused 16,485 handovers in a lost site.
Do the rush hour and a lost site now have more handovers or failed writes than at 847c05bd? The simulator has no queue of requests, and one host cannot give 54 nodes a core each beside their generators.

The load on a machine does not depend on the cluster's size, so 54 one-core machines and 9 generators suffice.

**Method.** 4,320 tiles at 64,800 writes a second in three sites, with 06ea41d9 (new) and 847c05bd (old) in the order new, old, old, new. Each run began with empty disks.
A site was killed from second 10 to 30 of 80. The hosts were contended: the median machine lost 7 to 11% of its core to steal in those runs, and some generators sent over 10 ms late.

| Run | Failed writes, new | Old | Agreed p99 in ms, new | Old | Handovers for overload, new | Old |
|---|---|---|---|---|---|---|
| Rush hour | 0, 0 | 0, 0 | 303, 389 | 770, 651 | 0, 12 | 6, 29 |
| Site killed | 0, 27,987 (0.54%) | 0, 0 | 4,227, 10,748 | 1,343, 713 | 0, 66 | 10, 6 |

No run had a wrong value.

**Answer.** No storm of handovers appeared, and the rush hour is no worse. The lost site was worse in both runs, which is [K495](../bugs/overload/k495-saturated-successor.md). Six later runs showed it in both builds.

**A failed first attempt.** On another set of machines the schedule left the generators too little time to start, so most runs lacked shards. One lost site of each build was complete, neither with a failed write.
There 1d2dda1b was the better: 391 ms at the p99 while the site was lost, against 1,778 ms.
