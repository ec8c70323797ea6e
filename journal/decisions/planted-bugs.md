# Planted bugs

The simulator and `sheaf verify` passed, which would also be true of checks that look at nothing. `go run ./tools/mutate`
tests the checks. measurements/verification.md has the table.

## How to plant them

| Option | Verdict |
|---|---|
| Flags or build tags in the product | Not tried: the bugs would sit in the code that they break, one mistake away from a release. |
| Patch files | Not tried: each needs a copy of the tree, and a change to nearby lines breaks it. |
| One exact replacement through `go build -overlay` (chosen) | The tree is never written, mutants share the build cache, and a test of a few seconds says when a replacement no longer applies. |

A build failure, or a check that ends without a verdict, is an error and not a detection. The first row of a full run is
the unchanged code, which must pass. `sheaf verify` runs from the unchanged binary, so only the nodes have the bug.

## The first run

Of 27 bugs, 1,500 random seeds found 19, and two survived every check.

| Bug | Why it survived | Change | After |
|---|---|---|---|
| `reuse-cipher-nonce`, undetected | Both ends used the same wrong nonce, so everything decrypted. The header is authenticated, so whole packets still differed. | A transport test compares the ciphertexts of equal payloads, without header and tag. | detected |
| `ignore-restart-during-fsync`, undetected | A scenario existed for this race, but a second defence, forgetting the snapshots, also kept its read unsettled. What the first defence alone prevents is an echo of the old incarnation's message ID. | A scenario that requires no echo. | detected |
| `no-fencing` | Losing a write also needs the stale records to win a later recovery. | The checker follows each replica's synced entries, and rejects any from before its fence. | 20 of 1,084 seeds |
| `snapshot-live-writes-only` | A neighbour restores the superseded write within milliseconds of the restart. | A tile is checked at the instant of its recovery. | 20 of 414 |
| `unreplicated-learned-cells` | Likewise, the third tile gossips the cell again. | The same check, for agreed cells of an overlap within one machine. | 20 of 844 |
| `reuse-recovery-nonce` | A random sample of old packets rarely holds all replies of one recovery in order. | A fault that replays the packets of the previous start with their timing. | 2 of 1,500 |
| `ignore-incarnations` | An old reply must match the ID of a new message. | The same fault. | 1 of 1,500 |

The last five were already caught by a scenario each, but a scenario guards only the sequence that its author imagined.
The stronger simulator passes 21,500 seeds on the unchanged code, so it found no real bug and raised no false alarm.

Checking an invariant when it breaks gained far more than a new fault did: 2 to 5% of the seeds, against about 0.1%. The
protocol repairs itself so quickly that a client seldom sees the damage.

## What was still weak before failover

- The random simulator does not find `ignore-restart-during-fsync` in 12,000 seeds. Only its scenario does.
- Four bugs fail 1 to 3 of 1,500 seeds: `ignore-incarnations`, `reuse-recovery-nonce`, `abort-not-durable` and
  `adopt-longest-log`. A change to the code may leave none in the fixed set. Each also has a scenario.
- The first failure of `reuse-recovery-nonce` is a panic in the mutant's recovery; seed 1274 shows the lost write.
- `sheaf verify` finds 10 in 30 s. It missed `forget-producers` in a run of 20 s. It can never find the four missing
  fsyncs on one host, where a killed process keeps its page cache.
- The bugs were chosen by reading the code, so they test the rules that the code states, not the ones that it lacks.

## Failover

Replication by tile took the catalog from 28 bugs to 73: one for each rule that repairs a counterexample of the
ownership model, and one for each new mechanism of reads, leases and learned cells.

**A bug names its scenario.** "Some scenario fails" is weak evidence: a bug in an election can fail a test of snapshots by
chance, while the test of its rule has stopped reaching the branch. So 60 bugs name the test that must fail. That check found
four cases in its first runs.

| Bug | Why its scenario passed | Change |
|---|---|---|
| `reuse-round` | The replayed answers included the later, fenced ones, which named a leader and so held the election up. | Replay only the first round. |
| `lease-never-ends` | An open read made the deposed neighbour hold its replies, which also stopped the watch. | Check the watch before the read. |
| `confirm-one-side` | Reads no longer take the shortcut within a node. For a watch, the checker exempts a write that is acknowledged at the instant of its start. | The test counts the cells of the first event itself. |
| `release-forgets-fence` | A second release stored the floor again, so the bug repaired itself. | The bug moved to where appends are refused. |

**Random seeds do not replace the model's traces.** 1,500 seeds detect 42 of the 73, against 25 of 28 before. They miss the
commit and the confirmation by an unverified voter, the late nonce, all three bugs of an incomplete exclusion, both
bugs of floors, the pairing of owners and the wait for a lease. Each needs a deposed owner, a wiped voter and a partition
in one order. Two unrelated bugs each failed seed 1308 on the packet limit of an idle cluster; that is chance, and is not counted.

**What writing the scenarios found in the product.**

| Fault | Found by | Repair |
|---|---|---|
| Both rounds of an election had one ID. A delayed query of the first is answered without an fsync, and its answer counted as a durable fence. | Comparing the code with the model, in which a fence is one step | The fence phase draws its own ID. |
| After the loss of all replicas, a bootstrapped log reused a tenure that its neighbour had seen, so its message IDs and versions repeated. | The port of an old scenario | The neighbour notices the second nonce, and makes it take a higher tenure. |
| A snapshot began or resumed only with the next write. | The same | It advances after every change of the log or its replicas. |
| Each timer tick began another chain of records of learned cells, at the primary's pace. On a link of 200 kB/s the secondary's batches grew until clients' writes aborted. | The same | One record at a time, with a pause of twice its commit time. Without the pause 11 of 300 writes failed, with it none. |
| Every chunk of a catch-up repeated the header, which grows with each abort. At a small budget the copy missed the scenario's limit. | The same | The header is sent until it is acknowledged. |

**Still weak.**

- "A declaration ends with its process" has a scenario and no bug: the declaration is only in memory, so no one replacement makes it last.
- A machine that was declared lost may vote again. It counts as the fault model's lost disk until it holds the log, and a scenario checks that.
- The slow-link scenario runs with a failure timeout of 500 ms. With the default, probes wait behind records in the link's queue of 200 ms, and healthy nodes lose their tiles.
- The scenario of a watch at a round trip near its timeout now writes a two-tile strip. On a wide strip each round also waits for commits, and under steady writes none ends within 100 ms at a round trip of 40 to 90 ms.
