# The independent check

## The check of commit 7e5aafe

Each row is one run of `sheaf verify`. Its rules (`internal/testing/verify/README.md`) cover P1 to P5 and P8 to P11; P6 and P7 were not checked.

| Cluster | Seeds | Faults | Writes | Reads | Watch events | Violations |
|---|---|---|---|---|---|---|
| 400 tiles on 20 one-core virtual machines, 165 s, two checkers | 52311, 52312 | see below | 150,798 | 86,249 | 891,430 | 0 |
| local, 12 tiles, 8 nodes, 5 min | 52301 | 71, with every kind in `all` | 142,686 | 131,383 | 559,498 | 0 |
| local, 20 tiles, 5 nodes, 100 s | 52302 | 34, of which 9 changed the topology | 103,282 | 71,780 | 252,805 | 0 |
| local, 10 tiles, 8 nodes, 60 s | 52303 | `degraded` | 105,407 | 51,301 | 150,972 | 0 |

**The 20 machines** also took 15,000 writes/s from `sheaf bench`, which found no wrong value. Every node used direct I/O, and 87% of the CPU samples
were above 65%. All 20 lost power four times: with two nodes stopped inside a checkpoint, 1.5 s into the following restart, with
slow disks and packet loss, and with one disk wiped. The other faults were two single power losses, two partitions, a pause, a slow disk, 52 tile moves,
an added tile and a removed node. Every tile had an owner 3 to 7 s after a restart of the cluster. Of the benchmark's writes, 0.7% failed after 10 s of retries; the two
consecutive power losses stopped some tiles for longer than that.

**Limits.** These machines keep direct writes through a power loss, and tear no block. The run therefore tests neither the sync flag of a direct append nor a torn one.
As a control, a build without the sync and without direct I/O came back from one power loss with no cluster state and no owner. An attached run does not judge P8.

**One violation on an earlier commit.** At 0e1abb1, seed 52103 (24 tiles, 6 nodes, `GOMAXPROCS=1`) broke the rule *recovery* in two of two runs: redundancy was not restored within 60 s.
The host had 32 cores and a load average above 200. Commits timed out throughout, and the cluster healed within 5 s of the end of the load. Commit e8af78c, run beside it,
needed 53 s. On an idle four-core machine the seed passed at 87f1d25, so CPU starvation is the probable cause. Nothing was changed.
Seven other local runs (460,659 writes) and two on the 20 machines (293,039 writes), at 0e1abb1 to 26a6c75, found no violation.

**Changed tests** from 7963f2f to 7e5aafe were reviewed. Commit 030d3a3 had taken notices out of the message count of `TestUsesRelayAgainAfterItReturns`; a910558 bounds them again.
Commit 8970e3b took `internal/server` out of the race step. That command passed once at 7e5aafe.

## The first check

This check used the requirements and the manual, and not the implementation. The host was a shared 32-core AMD EPYC
with a load average above 25. Each figure is one run unless it says otherwise.

## Promises and their checks

"Rules" are those of `sheaf verify`. Tests were matched by name; their assertions were not reviewed.

| Promise | Source | Covered by |
|---|---|---|
| Acknowledged only when fsynced on two machines | P1 | simulator P1; rule P1 second machine; an attached run with power loss is the only check of a real fsync |
| Never lost, with one machine wiped, damaged or rolled back | P1 | rules P1 never lost, P1 supersedes; simulator; `TestWipingEachNodeUnderLoadLosesNothing` |
| Overlaps converge with no read | P2 | rule P2 convergent; simulator |
| Values depend only on the writes, and are never averaged | P2 | rules cells, P2 known write; `TestJoinIsASemilattice` |
| An unknown outcome counts entirely or not at all, and a retry tells which | P2 | rules atomicity, sequence |
| Agreed means identical, fresh and chained; no false calm under loss and pauses | P3 | rules P3a, P3b, P3c, settled flag, status, with `--faults degraded`; simulator |
| Read your writes | P4 | rule P4; simulator |
| Refusal, its two deadlines, and no effect | P5 | rules P5; simulator. The 100 ms deadline is judged only to 400 ms, and not on an attached cluster |
| Budgets hold in a storm; each overlap keeps a minimum rate | P6 | simulator P6; the storm experiment, by the kernel's count; `TestNothingStarvesBesideAnAbsurdValue` |
| The largest disagreement is gossiped first | concepts | `TestLargestDifferenceGoesFirstAndNoCellStarves`, `TestDefaultPolicyHalvesTheEnergyIntegral` |
| ⌈log₄ n⌉ hops | P7 | `TestSimulatedTargets`, `TestBroadcastReachesEachMemberOnceOverShortcuts`; no client can count hops |
| The value of `residual` | concepts | no rule; a unit test, and the script below |
| Restriction maps are exact; a loop that does not close is refused | concepts | rule cells; `TestCompileChecksLoops` |
| A request is atomic on its tile | API | rule atomicity; not among the simulator's checks. See below |
| Preconditions and sequences, across a wipe | API | rules precondition, sequence; `TestProducerSequencesSurviveRestartAndWipe`; the script below |
| Watch: snapshot, freshness, heartbeats, unsettled in 500 ms, slow watchers | API | rules watch, watch silence, P3; `TestSlowWatcherGetsCoalescedEventsAndDelaysNoWrite` |
| `atVersion` for 5 s | API | rule atVersion; simulator |
| Pages cover each key once | API | `TestPagedReadListsEachKeyOnceWhileKeysAreAdded` |
| Invalid input and size limits are refused by name | API | rule errors; `TestWriteLimitsAdmitTheirBoundaries`; the script below |
| Overload is refused and ends | API | `TestBurstIsRefusedAtTheNodeLimitAndWritesResume` |
| Cluster status and `--can-stop` are never falsely true | CLI | rule cluster status; `TestCLIStatusNamesMissingNodesAndGuardsStops` |
| The Go client applies writes once and in order, and reports silence | client | `TestPipelinedWritesApplyOnceAndInOrderUnderFaults`, `TestWatchReportsSilenceAndTrustsNoLateEvent` |
| Any wall clock; a full disk refuses writes until space is freed | operations | simulator; an attached run |
| A foreign or busy directory is refused; disk use is bounded | operations | `TestDataDirectoryInUseOrForeignIsRefused`, `TestDiskUseStaysBoundedUnderOverwrites` |
| Topology changes under load | operations | fault `topology-change`; simulator; `TestMovingNodeToEmptyMachineUnderLoad` and its neighbours |
| TLS, tokens, encrypted and replay-protected peers, no minting | security | `TestCredentialsRequireTLSAndTokens`, `TestReplayDeliversNothingAndKeepsTheSession`, `TestNodeSubsetCannotMintOrImpersonate` |
| The sizing rules for memory; a watcher is disconnected after 30 s; 8,192 connections | operations, API | unchecked |

A script on the example topology, over JSON, checked what no rule does:

- After a write moved a position by 300 while the neighbour was paused, the read was unsettled with a residual of 3.
- Of 8 simultaneous writes that each expected an unwritten key, exactly one succeeded, in 100 of 100 races.
- 10,000 writes commit, and 10,001 are refused by name. A body over 4 MiB is refused before it is read, so a client
  that sends all of it before reading, such as Python's `urllib`, sees a connection reset instead of the message.

## The bound on a watch event's read

An attached run on 50 saturated one-core machines (seed 11) reported 25 violations of P3a and P3c in 3.08 million
results. The six that were printed were events of one stream, which was silent for 413 ms and then delivered about 60
responses in 60 ms. Commit b8482f9 called this a false alarm and replaced the bound. That history was not examined here.

**The old bound was unsound.** It took a `Receive` that lasted 1 ms as proof that no backlog existed, and a descheduled
goroutine looks the same. **The new bound is sound,** provided that the node finishes writing one response before it
judges the next. **It was not as strict.** It dates an event by the response before it, so it cannot see a node that
holds one response back.

A proxy in front of each node of the example topology delayed watch responses, and set `elapsedMs` when it forwarded them.
The table counts violations of P3 in 10 s at 200 writes a second. The last two columns judge the same history.

| Proxy | Arrival time | Frame order | Frame order and `elapsedMs` |
|---|---|---|---|
| no delay | 0 | 0 | 0 |
| every response 200 ms late | 0 | 12,662 | 12,662 |
| every response 500 ms late | 13,596 | 13,899 | 14,198 |
| one response held for 600 ms every 2 s, and those behind it made unsettled | 18 | **0** | 24 |

The checker now also applies the old rule to the send time that the node reports, which no delay in transit changes.
A node that holds a response after setting `elapsedMs` is still indistinguishable from a slow network.

The first attempt planted the delay in the generated handler constructor. No checker saw it, which suggests that the
server does not use that constructor.

## Half of a request at its own tile

The runs above shared one cluster, and 3 of the 8 reported a violation of atomicity, one of them with no delay. It
recurred without the proxy: eight attached checkers on the example topology, with no fault, found 25 in 12 s at commit
efed476 (`--write-rate 400 --read-rate 800`).

One request at `east` wrote to `line-a` and to `east-bridge`. A `ReadTile` at `east` that began before the
acknowledgement listed the first write, and the old value of the second key, both as settled. In every case printed, the
read covered one overlap, the write to the wide strip was present, and the write to the border was absent. The probable
cause is that the page is the agreed view, and that the neighbour had received the wide strip's half first.

This was a fault of the product, not of the checker. Commit 6f394a3 reads a wide strip's page from the tile's own state.
At 1c4589a the same eight checkers judged 15,327 cases of atomicity and found no violation.

## Late conflicts

Seed 91 once counted 3 late conflicts with 10 tiles, at commit 77c640d. Five runs of `sheaf verify --seed 91 --duration
60s` at efed476 counted none in 2,369,436 cells. The manual already names a lost disk as a cause, and that seed wipes
and rolls back machines, so the sentence was left as it is. The cause of those three is not established.

## The check of commit 1c4589a

The check was repeated with new seeds, again without reading the implementation. The commands, faults and counts are in
docs/internals/verification.md at commit 30f4c50. No run reported a violation, and no rule was changed.

- **Real machines.** The binary was built from aa350ce, which differs from 1c4589a only in documents. The load was a
  third of that of the 50-machine run, on half as many machines. The nodes' logs show 200 starts, exactly those that the
  faults required, and no error other than the full disk. The replaced machine's four nodes fetched their logs from the
  backups and had recovered 1.4 s after the start.
- **A low agreed share.** The degraded run with seed 7415 agreed only 96.8% of its eligible reads. It shared 12 cores with
  another run and four planted bugs, at a load average of up to 62. With those cores free of that work, the same flags
  (seed 7418) gave 99.994% and more than twice as many reads. CPU starvation is the probable cause; the seeds differ too.
- **Late conflicts** appeared in exactly the three runs with more than 16 tiles, as the manual allows: 1,596 of 2,056,365
  cells on the real machines, 1,207 of 624,993 with 24 tiles and 1,762 of 811,351 with 20. The other six runs had none.
- **Planted bugs.** All 27 were detected, in two complete runs. `sheaf verify` detected `unreplicated-learned-cells` in
  the first and not in the second, so its column depends on timing. The manual showed the second.

Earlier code was checked for longer, and those runs were not repeated: 35 seeds of 25 to 100 s (1,171 faults, 1.3 million
writes, 3.6 million reads and watch events), and `sheaf verify --seed 102 --faults degraded --duration 7m --read-rate 3000
--write-rate 1200 --watchers 12 --heartbeat 20ms` (1.3 million reads and 19.0 million watch events, checked in 9 minutes
and 692 MB; agreed share 99.96%, and 98.59% on a starved host). They found no violation, and so missed the atomicity fault.

## The check of commit e8f4e55

The Go client had gained multiplexed reads and watches and its own write stream, and `sheaf verify` uses neither. So a
second checker was written, from the manual and `go doc` alone. The counts are in
[the last section](#results-before-failover).

It gives each write a unique value, and judges each response against running maxima of what was acknowledged or agreed
before the call began. Where timestamps cannot show that a cell includes a write, it follows `supersedes` at the end.

| New or changed promise | Covered by |
|---|---|
| P3 and P4 through multiplexed reads, shared reads and watches | second checker, with watches cancelled at random on a shared connection |
| The Go client's writes apply once and in call order; `ErrRefused` has no effect | second checker: bursts of up to 300 to one key, and counters, under resets of client connections |
| The Go client reports silence, and delivers no old event as agreed | second checker, with a bound of 1.5 s |
| P3(c) on an overlap within one machine, whose learned cells are replicated later | second checker and `sheaf verify`, with wipes and up to 16 tiles on a machine |
| Repair converges under the congestion window | rule P2 of both checkers, after loss of up to 25% and a last partition |
| A `balance` generation rolls out under load and loses nothing | second checker, locally and on 24 machines |
| Nodes of consecutive releases work together | second checker, with 30f4c50 and this commit mixed |
| The time that a returning backup needs | a script; see below |
| P6, P7, and the P5 deadlines through the Go client | not by the second checker. The simulator and the experiments cover the first two |

**Can it fail?** It ran for 40 s against each of eight planted bugs and detected seven, `unreplicated-learned-cells`
among them. It missed `forget-producers`, which needs a retry across a snapshot and a restart.

### What it found

No run broke P1 to P5. Five statements of the manual were wrong or missing.

| Finding | Evidence | Outcome |
|---|---|---|
| A watch function that blocked was then given the queued events as agreed | a superseded version was delivered as agreed 35 s late; 30f4c50 queues them too | the client now delivers them as unsettled |
| After that fix, a delayed *first* response still counted as timely, with all behind it | two of five runs at d250a01, up to 2.9 s late, each just after dropped client packets; reproduced by opening a watch during such a drop | fixed in eeb1020; both seeds then passed |
| `ErrUnknownOutcome` also follows a retry that fails its precondition | 57 times in 150 s | documented |
| A backup that is still catching up cannot replace the other one | one machine paused for 25 s, and another killed 1 s after it resumed: four nodes stayed read-only for 10 minutes, until the killed one returned | safe, and now a documented limit |
| A wiped backup is paced too, after a longer outage | down for 1, 8, 25 and 55 s: current after 1.1, 1.3, 10.0 and 26.5 s; 28.9 s at 30f4c50 for the last | documented |

### Wrong guesses

- The first run on 24 machines reported 160,000 stale watch events. The checker's watch function took the checker's one
  lock, so events queued behind it: the first finding above, caused by the checker. With a queue between the two, the
  next run on the same nodes reported none.
- A backup that needed as long to catch up as it had been paused (2.4, 7.3, 16.4 and 30.4 s after 2, 7, 15 and 30 s)
  looked like a round-trip estimate with no upper limit. It is the documented pacing. After 100 s it took 32 s, within the cap.
- While the delayed first response was going to stay a documented limit, the bound for the 2 s after a snapshot was
  raised to 4.5 s. It went back to 1.5 s with the fix, and every published run used 1.5 s.

## Results before failover

All results are for the code of commit e8f4e55. Each is one run, and none found a violation.

Two checkers were used. `sheaf verify` speaks plain gRPC and JSON. The *second checker* was written from this manual
alone, shares no code with it, and is not in the repository. It uses the [Go client](../../docs/develop/client.md), with and without
retries, beside gRPC and JSON. Its load is unique values, deletes, texts of up to 64 KiB, pipelined bursts to one key,
counters that racing clients increment with preconditions across three strips, and slow watchers. It checks P1 to P4,
that a refused write has no effect, atomicity, and the Go client's promises of order, exactly-once and the age of events.

### 24 machines

A city of 120 tiles and 700 overlaps ran as 60 nodes on 24 one-core virtual machines, with credentials and an MTU of
1,500. Median CPU use was 81% at the end of the faults. Both checkers ran at once, on an 8-core machine of their own.

```sh
sheaf verify --topology city.json --credentials credentials --seed 8701 --tiles 96 \
  --duration 215s --write-rate 250 --read-rate 250 --heal-timeout 2m
```

| Seconds | Fault |
|---|---|
| 3 to 175 | one clock an hour ahead, and one an hour behind |
| 12 to 30 | a full disk on one machine; both of its nodes logged it |
| 12, 154, 180 | power loss on one machine, which drops its unsynced writes |
| 20 to 27 | a partition of 8 machines from 16 |
| 36 to 43 | a one-way partition of 12 machines from 12 |
| 47, 167 | one machine paused, for 3 s and 2 s |
| from 54 | 2% loss, 2% reordering and 1% duplication between all 24 machines |
| 66 to 104 | one machine destroyed, and replaced by an empty one |
| 132, 194 | power loss on all 24 at once |
| 152 to 158 | two machines cut off from the others and from the clients |

Then, under the same loss and the second checker's load, `sheaf topology balance` moved two nodes to two other machines.
The roll-out took about 45 s, and was followed by another power loss on all 24.

| Checker | Writes | Reads | Watch events | Violations |
|---|---|---|---|---|
| `sheaf verify`, during the faults | 67,920 | 76,086 | 2,555,077 | 0 |
| second, during the faults | 159,637 | 104,749 | 1,469,735 | 0 |
| second, during the roll-out | 91,570 | 64,505 | 765,320 | 0 |

An attached run [does not judge every clause](../../docs/internals/testing.md#verification); the local runs judge the rest.

### One host

Each run lasted 75 s. Two at a time shared 6 cores of a busy 32-core AMD EPYC.

| Flags of `sheaf verify --duration 75s` | Faults | Writes | Reads | Watch events | Violations |
|---|---|---|---|---|---|
| `--seed 8601` | 32 | 44,110 | 37,159 | 85,808 | 0 |
| `--seed 8602 --tiles 24 --nodes 12 --machines 6` | 27 | 50,874 | 51,993 | 198,031 | 0 |
| `--seed 8603 --tiles 6 --nodes 3 --machines 3 --keys 2` | 38 | 33,325 | 37,540 | 64,080 | 0 |
| `--seed 8604 --tiles 16 --nodes 4 --machines 2 --keys 40` | 52 | 22,664 | 30,678 | 74,389 | 0 |
| `--seed 8605 --tiles 20 --nodes 20 --machines 5 --watchers 2` | 32 | 51,217 | 50,280 | 364,091 | 0 |
| `--seed 8606 --faults degraded --write-rate 1200 --read-rate 2000 --watchers 3 --heartbeat 50ms` | 32 | 91,929 | 142,280 | 603,560 | 0 |

In the degraded run the agreed share was 99.4%, on cores that it shared. [False calm](false-calm.md) measures that share.

The second checker's faults were kills, pauses, restarts, wipes, rollbacks, a wipe together with a kill of every node,
partitions, up to 25% loss, and dropped or reset client connections.

| Cluster of the second checker | Faults | Writes | Reads | Watch events | Violations |
|---|---|---|---|---|---|
| 24 tiles, 12 nodes, 4 machines | 25 | 97,194 | 65,523 | 172,228 | 0 |
| 48 tiles, 6 nodes, 3 machines | 25 | 89,459 | 61,419 | 247,642 | 0 |
| 36 tiles, 24 nodes, 6 machines; 4 roll-outs of `balance` | 22 | 76,616 | 71,714 | 265,822 | 0 |
| 32 tiles, 16 nodes, 4 machines; every process fault loses a disk | 22 | 61,516 | 55,740 | 175,763 | 0 |
| 12 tiles, 4 nodes, 2 machines | 33 | 60,601 | 44,751 | 78,279 | 0 |
| 24 tiles, 12 nodes, 4 machines; each start runs this commit or 30f4c50 at random | 29 | 81,215 | 57,067 | 136,749 | 0 |

In all of its runs, the Go client delivered no agreed event later than 256 ms after a newer version had been reported.

The [simulator](../../docs/internals/testing.md#simulator) passed seeds 9,000,001 to 9,060,000, with 3.2 million acknowledged writes and 76,186 lost disks.
