# The simulator against replication by tile

The simulator was ported and extended by someone who had not written the new replication. With only the old faults and checks,
300 seeds passed at once. With aimed faults and availability checks, 21 of the first 1,393 failed. No seed lost a write or gave a
wrong answer: every fault found was one of liveness or of a time limit.

## Two choices

**Check the tenure, not only the values.** A deposed owner's answer is wrong by value only if its successor has written that key.
The checker therefore knows when each tenure began, and rejects any definitive answer from one that had been replaced.

**Time single faults in runs of their own.** Mixed runs allow 60 s for each step, since no tighter bound holds after arbitrary faults.
That finds a tile that is stuck, but not an outage of 1 s instead of 250 ms. One run in eight therefore starts each fault from a healthy
cluster. Its faults also land in the handovers that follow the previous fault, which is where most of the table below came from.

P8's exceptions are decided from the headers that the running processes have synced: two verified voters and no incomplete change.

## What it found

| fault | effect | fix |
|---|---|---|
| A delayed append made a backup follow a node that was already silent, or a replaced process | no owner, for good | Every probe timeout, and the next reply, ends such a following |
| An owner's disk stalled while it wrote a new epoch | no owner until the disk returned | It steps down without naming a successor |
| A replica that was no longer placed asked only its last leader for its release | no redundancy, for good | An answer without ownership ends the following |
| A candidate fenced only the first node that answered, whose disk was stalled or which failed next | up to for good | Wait one timeout for every node that is not silent; a stalled node does not answer; restart when a needed node falls silent |
| A failed or leaving candidate's last answer said that it had a leader | outage of about 1 s | Drop such an answer when it is not repeated; a leaving candidate withdraws |
| The appends of an owner that could not hear its backups ended their election | outage doubled | Do not follow a silent node |
| A handover named a successor that had just failed | one more failure timeout | Resign to oneself; do not defer to a silent or leaving node |
| A long round trip stretched the probes, and the backoff of confirmations | P5 missed | Timers of their own |
| Refusals of old sequences waited for a confirmation that could not come | P5 missed by 800 ms | Refuse at once without a backup |
| With a failure timeout below the round trip, each heartbeat sent several probes and a successor lost its turn | idle traffic; a tile stayed away | Both wait for the round trip's timeout |

The first attempt at the fourth row waited for all nodes only from the second round, to keep a handover fast. 11 of 12,000 timed runs
still failed, most because the previous owner died between its answer and its fence. Always waiting left 2, which had other causes.
That wait first lasted the slow node's own timeout, up to 500 ms after a stall (2 of 8,000 timed runs). It now follows the time that the quorum took.

A backup has no round trip sample, so with a failure timeout below the round trip it still finds a healthy owner silent for a moment.

## What the seeds catch

Each rule was removed alone, and at most 3,000 seeds were run, stopping at about 20 failures.

| rule removed | failing seeds |
|---|---|
| A session's position is checked | 22 of 77 |
| Only verified voters form a majority | 21 of 194 |
| A read waits for its confirmation | 20 of 770 |
| A new owner holds writes to open strips | 20 of 2,042 |
| A lease is shorter than the failure timeout | 13 of 3,000 |
| A watch needs its lease | 8 of 3,000 |
| The neighbour confirms too | 7 of 3,000 |
| Only verified voters commit | 1 of 3,000 |
| Owners pair only after a confirmation | 1 of 3,000, and only as a lack of progress |
| A successor waits for the lease | none |
| No candidate adopts a log below a floor | none |

The last two have only their scenarios. A backup stops granting leases six probes before it campaigns, so the wait is rarely needed.
The stronger P4 failed 20 of 2,292 seeds on the previous replication.

With all fixes, seeds 1 to 30,000 passed: 2.6 million acknowledged writes, 142,000 takeovers, 94,000 requests to deposed owners and 35,000
lost disks. So did 16,000 further seeds that were all made timed runs.
