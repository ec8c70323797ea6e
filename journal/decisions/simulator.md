# The simulator, and what it found

## Problem

The protocols were model-checked one at a time, on small bounds, and without reconfiguration. The code
composes them and adds snapshots, budgets, hedging and fragmentation. Real processes explore a few
schedules a minute and cannot replay one.

## Design

The checker sees the nodes' memory and disks, and checks each response as it arrives, so a trace ends
at the violation. Every value starts with the serial number of its write; a value in a response or in a
disk block therefore names its write, and no search over histories is needed.

Faults strike inside bursts of operations. Time between bursts is nearly free, since an idle node only
sends heartbeats, which lets a run span the 5 s of an exclusion. Each run enables a random subset of the
faults, so that it repeats them.

## A wrong guess: passing seeds meant little

After its first three findings the first version passed 60,000 seeds and, with the scenarios, covered
nearly every protocol branch. Then 29 bugs were planted, one at a time, with `go test -overlay`. 3,000 seeds missed
11 of them. The missed ones needed one protocol step to be lost for seconds, or did harm only if exactly
the remaining copy was lost next.

Two changes followed. Faults now hold back or replay one type of message, and strike when one is sent.
And the checker tests redundancy directly instead of waiting for the second loss: a node that reports it
must have the copies, a sole backup must hold every acknowledged write, and a restart on the same disk
must lose no visible cell. The last of these failed on the unmodified code at seed 7 (bug 4 below).
The two changes were made together. The check of the sole backup came later, with a filter that
keeps an epoch from one node, and took its planted bug from missed in 10,000 seeds to seed 157.

## Bugs in the product

Seeds are those of the commit before each fix. Each bug has a scenario, because a seed does something
else after any change.

| | bug | found by | fix | scenario |
|---|---|---|---|---|
| 1 | P5: a write failed with a commit timeout before its abort was durable, so a restart revived it. | reading | That path reports the stalled disk. | `TestAbortThatIsNotDurableIsNotReportedAsCommitTimeout` |
| 2 | P5: an owner without backups accepted writes after 1 s. Silence took three timeouts, which are long after slow answers, and were not counted while an epoch waited for the disk. | seed 430; 13 in 20,000 | It also needs an answer within 950 ms of running. | `TestOwnerRefusesOneSecondAfterSlowBackupsVanish` |
| 3 | A node refused a valid generation that replaced one backup, if the other was excluded during the rolling restart. | seed 17404 | The replaced backup is asked as a witness. | `TestSoleBackupCanBeReplaced` |
| 4 | P3(a): a message with one cell of a same-machine wide strip went into the replicated log whole, but snapshots copied only that strip. Trimming removed the only copy of the other cells, and a plain restart lost them after they were agreed. | seed 164; 20 in 2,176 | A snapshot copies every cell that went through the log. | `TestSnapshotKeepsEveryLearnedCellOfTheLog` |
| 5 | P3(c): a generation that added a same-machine overlap replicated earlier learned cells in the background. The overlap could agree first, and a wipe then removed cells from a later version. | reading, then the scenario | Recovery adds them to the new epoch. | `TestNewSameMachineOverlapBacksUpEarlierLearnedCells` |
| 6 | P3(c): a wiped node reported redundancy while an overlap was mismatched and its neighbour held the only copy of agreed cells. | seed 934; 12 in 20,000 | A mismatch does not count as restored. | `TestTopologyMismatchDoesNotRestoreRedundancy` |

For bug 4, splitting the message between the log and the local disk was rejected: the local part would
be durable but not joined until the commit, and a checkpoint in between would drop it.

Two failures were the checker's. A pause between charging a datagram and sending it looked like a burst
(seed 19381), and the final state was judged while a response waited to be recorded (seed 199291).

## Planted bugs

Seeds 1 to 10,000 catch 25 of the 29, the scenarios 23, and together all. The four that only scenarios
catch mark what random runs explore poorly, so a million passing seeds say little about those rules.

| planted bug | first failing seed, and check | failing scenarios |
|---|---|---|
| commit before the owner's fsync | 1, P1 | 2 |
| commit without a backup | 1, P1 | 40 |
| backup acknowledges before its fsync | 1, P1 | 27 |
| staged bytes count as durable | none | 1 |
| longest log wins | 38, P5 | 1 |
| epoch installed without its log | 1, progress | 15 |
| recovery with any one backup | 1, P1 | 17 |
| owner's epoch does not refute an old exclusion | none | 1 |
| returning backup counts at once | 157, P1 | 1 |
| constant nonce | 2133, panic | 1 |
| no fencing of appends | none | 2 |
| abort reported before it is durable | 240, P5 | 2 |
| redundancy from old acknowledgements | 11, P1 | 0 |
| redundancy without the log | 25, P1 | 1 |
| redundancy without agreement | 206, P3(c) | 2 |
| former backup is not asked | none | 1 |
| digest not compared | 1, P2 | 6 |
| read shares an earlier round | 1, P3(a) | 1 |
| restart of neighbour ignored | 52, progress | 3 |
| message of an old incarnation accepted | 1184, progress | 1 |
| coordinator accepts a stale proposal | 5, P3(c) | 0 |
| learned cells visible before fsync | 1, P3(a) | 4 |
| same-machine cells not replicated | 3903, P3(c) | 3 |
| checkpoint omits unsynced cells | 20, P3(a) | 0 |
| snapshot omits receipts | 9, P5 | 0 |
| pending writes ignored | 1, P1 | 2 |
| join drops a sibling | 1, P3(b) | 0 |
| scheduler ignores the budget | 8, P6 | 0 |
| no reach timeout | 2026, P5 | 1 |

## Runs

Seeds 1 to 250,000 pass at commit a9e0843: 13.5 million acknowledged writes, 10.7 million agreed reads,
2.4 million starts, 319,000 disk losses and 61,000 generations in 469 simulated hours.
`GOMAXPROCS=8 go test ./internal/sim/randomized -run TestSeeds -seed-count 250000 -v` took 357 s and
2,340 s of CPU, in one run on a busy 32-core AMD EPYC machine.

## One seed in a million: an idle cluster that was not idle

At commit e8f4e55, seed 2777558 was the only failure among seeds 2,000,001 to 3,000,000: "the idle cluster sent 186 packets in a second,
expected at most 180". A restarted backup was still receiving 290 kB of log, in appends of 1,250 bytes under the run's small budget.
The congestion window's pongs were 51 of those packets. The check assumed that catch-up ends within 3 s, so the check was wrong.

Each replacement was compared with the old check on planted bugs, by a model that had not written it. The table counts failures in 1,500 seeds.

| replacement | an 8 s exchange with disk writes (old: 186) | a 5 s exchange after a restart (old: 187) | verdict |
|---|---|---|---|
| measure again while any disk is written | 0 | not run | rejected |
| always wait for redundancy and write again first | 185 | 165 | rejected |
| measure as before, and again only after a failure in which a backup's log was growing | 186 | 187 | kept |

The second measurement cannot see redundant traffic that only a restart starts. It ran in none of those 1,500 seeds.

## Rare seeds

Of 100,000 new seeds at commit 424f9cf, nine failed; [stalled-moves-and-creations.md](stalled-moves-and-creations.md) has some of the causes.
Each seed below was replayed at its own commit. None lost a write or reported a false agreement. Where a scenario is named, it fails without the fix.

| Seed, commit | Cause | Fix | Scenario |
|---|---|---|---|
| 5200762670, 9569c61 | A node without tiles hears of a revision only from its neighbours in the tree, once. | Repeat the notification, and bypass silent nodes. | `TestRevisionBypassesFailedNodesOfTheTree` |
| 7000184439, 424f9cf | Listing one overlap's snapshot held back every event of the watch. | Hold back only other snapshots. | `TestLargeSnapshotDoesNotDelayHeartbeatsOfAnotherOverlap` |
| 7000057587, 138edc0; 7000113379, 351cd35 | With probes half a round trip apart, two misses are normal. They spread the suspicion, and each told node probed too. | Tell others only after a round trip. | `TestSuspicionEndsWhenRoundTripNearsTheFailureTimeout` |
| 7000079414, 02c9ff6 | Delayed health queries kept starting checks. | 7570596. With that patch alone the seed passes, with 2,565 datagrams with a query instead of 5,570. | |
| 7000132789, dbea34e | The other backup's answer was late, so the candidate fenced only the old owner, whose disk had stalled. | Begin again when that backup asks. | `TestCandidateThatFencedOnlyTheStalledOwnerBeginsAgain` |
| 6100874705, 04bf26b | After `declare-lost`, the last voter's new partner was a node of its own machine. | Choose another machine. | `TestDeclarationFindsAPartnerOnAnotherMachine` |
| 8800024713, adf0c28 | Two replicas named different nodes of the lost machine, so the declaration never counted. | Compare the machines. | `TestDeclarationCoversAMoveWithinTheLostMachine` |

The repeated notifications changed the random delays of a scenario with round trips of up to 90 ms, in which a watch then had one unsettled event. Only probes
carried the round trip that lengthens a lease, and a busy link sent none. It now sends one when its lease is too short: 1 of 60 runs failed before, and none after.

Seed 8800040800 required service of a two-machine cluster that had lost one, because the simulator also counted the machines of a file that was never applied.

Later seeds, after wide strips could open and the balancer could move backups:

| Seed, commit | Cause | Change |
|---|---|---|
| 7308602503, 928177e | A new owner stopped waiting for an open neighbour after 700 ms, and agreed without a cell that its predecessor had shown. | 9477fba removed the timeout. |
| 7408502225 and three more of 19,000, 9477fba | That wait now lasts as long as the open neighbour has no majority, which the check of P8 forbade. | The check was **weakened**: an overlap may be unsettled while one of its tiles has a stale strip that it shares with such a neighbour. |
| 7608611466, 1142ee8 | A broadcast bypassed a live tile, whose neighbours waited for a probe. | See [mixing.md](mixing.md). |
| 6208617034, fb4b005 | A new tile's log was confirmed, one replica was lost and another restarted, all before it first served. The check expected the controller to create it again, which could lose writes. | A confirmed tile is checked like any other: it needs a verified majority, and no controller. |
| 6208606394, fb4b005 | The balancer had moved a backup to one of the controller's machines, which the simulator stops before a timed fault. That made two failures. | Such a machine keeps running. Seeds 1 to 600 stop 315 machines, as before. |

At 7e5aafe, 3 of 102,000 seeds failed. The suspect was e79fead, which lets even seeds keep more appends in flight, but no cause involves that limit.
Nor do the two failures of P8 share a cause.

| Seed, commit | Cause | Change |
|---|---|---|
| 6408419042, 7e5aafe | P8. Two founders created a log without n4, and one was declared lost before n4 had a replica. n4 took the first epoch that it learned, which was older than the declaration, for the one that ends it. The tile waited for a second `declare-lost`. | A voter that the epoch has never verified keeps the declaration. `TestDeclarationReachesAReplicaThatWasBehind` now also declares only once, which fails without the fix. 48,000 new seeds pass with it. |
| 6408631845, 7e5aafe | P8. A tile moved from n4 to n0, on the same machine, while n1 was down and excluded. n2 was wiped 279 ms after the voters became n4, n2 and n0, and n1 restarted only then. n4 and n0 elect an owner, but cannot commit on one machine. | **None; not fixed.** A second failure before an excluded replica is included again is a documented exception. `HasVerifiedMajority` counts nodes instead of machines, so it requires service here. With that one check skipped, the seed passes after `declare-lost`. |
| 6408512202, 7e5aafe | P6: 327 packets in an idle second, against a limit of 240. The network duplicated packets and delayed them by up to 4 s, and healing it at 8 s left those in flight. Three health queries that n3 had sent by 8.3 s arrived after 11.4 s, and each started a check of about 96 packets. | **None; not fixed.** The measurement began 3.4 s after the healing, and a query counts for 3.84 s (`maxCheckDuration`). In a run extended by a minute, no health query arrives after 12 s. |

## Where the simulator's time went

The operations tests took 227 s of CPU, 45% of it in the check that no two writes share a version, which scanned all writes of the key. With an index, and without
describing each node's state for a trace that is off, they take 117 s, in one run each on a busy machine. The rest is spread evenly, except for the collector's 21%.

## The scenarios with balancing

The scenarios name the nodes of each tile, so they disable balancing. With it, the balancer moves replicas in 15 of them, and one failed:
`TestLoggingLearnedCellsAbortsNoWriteOnASlowLink`, whose links carry 200 kB/s behind a queue of 200 ms. The copy to a new backup is harmless for 10 s. But 320 ms after that
backup becomes a voter, its peers find the owner silent, and the tile fails over for 2.3 s. The guess that the change of voters had ended the pacing was wrong.
The catch-up ended at the length that the log had when it began, and the 285 kB written since left in one burst. It now makes further passes while each reduces the lag by a quarter,
and no write fails, against 28. A log that grows at over three quarters of the rate of its catch-up still ends in such a burst.
