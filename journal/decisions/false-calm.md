# False calm

## Problem

No node sees the global residual. Under loss and pauses, a node's last estimate can say that an overlap is equal
while it is not. Sheafstore sets `AGREED` only by a round. This entry measures whether that is ever false, what
trusting the estimate would have cost, and how often a round fails to finish.

## First measurement: the black-box checker

```sh
sheaf verify --seed 102 --faults degraded --duration 7m --read-rate 3000 --write-rate 1200 --watchers 12 --heartbeat 20ms
```

10 tiles in 8 processes on one host, with 2% loss between nodes and each process paused for 500 ms about every 20 s.
Seed 101 used `--watchers 8`. The host (AMD EPYC, 32 cores) was shared and oversubscribed throughout. These are two
runs of different commits, not three alternating ones.

The naive policy is judged on the same history. It calls an overlap agreed when a local tile read shows `residual` 0.
It is counted as wrong only if the read lacked a write that the neighbour provably had before the read began, so the
count is a lower bound.

### Results

| | seed 101 (7275e58) | seed 102 (d7b8df8) |
|---|---|---|
| Load average of the host | about 40 to 118 | 42 to 163, median 57 |
| Pauses | 171 | 167 |
| Acknowledged writes | 458,716 | 547,300 |
| Reads | 860,928 | 1,265,681 |
| Watch events | 7,989,868 | 19,001,794 |
| Agreed reads and events | 8,475,691 | 19,799,082 |
| **False `AGREED`, or any other violation** | **0** | **0** |
| Naive policy wrong | 6,036 of 118,484 (5.1%) | 6,961 of 193,643 (3.6%) |
| Agreed share of overlap reads whose two tiles were running | **98.59%** of 445,502 | 99.96% of 660,030 |
| Time to check, peak memory | 275 s, 614 MB | 528 s, 692 MB |

The second run checked 2.3 times as many results in nearly the same memory, which follows the number of writes.

### The agreed share missed 99% once

In the first run 97% of the unsettled reads were timeouts (100 ms). The first guess was a retransmission backoff
that outlasts a neighbour's pause. The history says otherwise: reads more than 1 s after any pause of their tiles
failed at 1.37%, as often as all reads did. The failures follow the host's load. The 30 s window that completed the fewest
reads (10,824) had 17.9% unsettled, and the one that completed the most (52,122) had 0.015%. A process that waits
100 ms for a core counts as running here.

The second run shows the smaller effects that remain:

| Reads | Unsettled |
|---|---|
| within 50 ms of a tile's resumption | 0.56% |
| 50 to 200 ms after it | 0.19% |
| while a backup of one of the tiles was paused | 0.21% |
| with no pause of a tile in the last second, or of a backup | 0.020% |

### Limits

- 94% of the results are watch events, and the 12 watchers of a tile see the same rounds, so they are far from
  independent trials. The 829,237 agreed reads of the second run are the stronger evidence.
- Both runs bounded a watch event's read by its arrival time, which allowed 300 ms of staleness. The tighter bound in
  [black-box-checker.md](black-box-checker.md) came later and has had only short runs.
- The busiest overlap took on the order of 100 writes/s, not 5,000, and all traffic was on loopback.

## The whole city, against ground truth

Those runs had 10 tiles. `sheaf bench calm` runs 2,000 in the simulator. Its figures are in [the manual](../measurements/false-calm.md).

**One run for both policies.** The naive policy needs no switch in the product: a local tile read already returns the tile's
cells and its last residual. Each overlap read is preceded by such a read at the same instant, so the two policies see the same
workload exactly. The naive policy is not applied to watch events, which follow a round and would flatter it. Its estimate is also
better than a naive design's would be, since the default's rounds keep refreshing it and it turns unknown after one timeout.

**A new oracle.** `internal/sim/promise` checks more, but it draws its own small workload and keeps whole states. The city yields
450,000 results per simulated second, of which most are heartbeats. The oracle therefore judges a watch event by what changed: a
cursor in each tile's log of acknowledged writes, and a sum of cell hashes. A simulated second takes about 22 s on one core.

**Can it fail?** Four bugs of `tools/mutate` were planted with `go build -overlay`, and run with `--tiles 40 --networks degraded`
(commit f8f2520, about 203,000 agreed results each). The unchanged code had no false result.

| Planted bug | False `AGREED` | First rule broken |
|---|---|---|
| `trust-stale-digest` | 88 | fresh |
| `share-earlier-round` | 387 | fresh |
| `accept-stale-proposal` | 5,414 | identical |
| `skip-digest-check` | 1 | held |

The last is nearly invisible here, because digests seldom differ after an echo unless a node has restarted, and none does.
`TestOracleRejectsFalseResults` falsifies one result for each rule.

**Wrong guess.** I expected loss and pauses to cause most of the naive policy's errors. It was wrong in 4.6% of its claims in
a healthy network and 5.8% degraded. A write is acknowledged about 2 ms before the neighbour has it, the reads go where the writes
go, and no estimate can know of a write that is still on its way.

**Real processes** reuse `sheaf verify`, which gained `--busiest-rate`. `internal/bench` has the city's load, but it checks
values and not freshness, and making it do so would have duplicated the checker's causal order.

## A pause slowed the repair of losses after it

The first measurement dismissed a backoff that outlasts a pause, because the host's load hid it. The simulator has no such noise. All
12 unsettled reads of running tiles in a 300-tile run began within 400 ms of the end of a pause of one of the two tiles.

A round-trip sample counts as at most twice the timeout, so that one pause cannot inflate it. But a pause delays the replies to
every message in flight, up to three on each overlap with that neighbour, and each raised the limit for the next. One loss
afterwards then cost up to 500 ms.

`--tiles 200 --busiest-rate 500 --duration 40s --networks degraded`, seeds 1, 2 and 3, about 38,000 reads of running tiles each:

| Change, alone | Unsettled reads | Writes above 60 ms | Write-to-agreed p99.9, ms |
|---|---|---|---|
| none | 13, 14, 13 | 157, 254, 253 | 47, 82, 73 |
| reset an overlap's backoff when its silent neighbour answers | 14, 20, 8 | 217, 237, 227 | 63, 69, 67 |
| count late replies that were in flight together once (kept) | 6, 0, 0 | 142, 137, 136 | 42, 35, 36 |
| both | 0, 0, 0 | 79, 128, 127 | 30, 38, 39 |
| none, after timeouts began to allow for a shared queue (9440dd5) | 15, 17, 9 | 296, 217, 245 | 92, 61, 70 |
| the kept change on that commit | 0, 1, 0 | 99, 123, 109 | 35, 35, 33 |

The backoff was my first guess and gained nothing, so it was removed. The p99 moved by at most 0.5 ms; it was 14 ms before 9440dd5 and 16 ms after.
Of the 415 slow writes in the third row, 228 met a pause of both backups of one of their tiles, which no timeout can repair.
