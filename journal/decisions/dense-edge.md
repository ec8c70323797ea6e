# The dense layout outside the core

The pacing and the interval between collections have since changed; see [dense-tail.md](dense-tail.md).

## Problem

With the whole city on 50 one-core machines, the p99 write-to-agreed was about 200 ms against a target of 50. The node had a third of its core. The rest of
the 87% in use went to the network tunnel, kernel workers and stolen time, and no saving lowered that figure: **a loop that runs whenever an input arrives spends
what is saved on smaller batches.**

Each figure below is one run of 15 s at the city load with seed 71, as p50/p99 in ms. Runs of one binary differ by up to a quarter in the p99, and the machines differ in speed.
Compare rows only within a series, because the core changed between them.

## Series

| series | variant | write-to-agreed | machine busy, stolen |
|---|---|---|---|
| 1 | none | 46/205 | 87%, 15% |
| | S2 for responses, and a collection every 10 s | 42/185 | 87%, 15% |
| | and 3 ms between iterations of the loop | 35/159 | 70%, 5% |
| | and writes on a tick of 8 ms instead of held for the answer | 30/136 | 73%, 6% |
| | or the client delays its ACKs (`TCP_QUICKACK` off) | 34/142 | 69%, 4% |
| 2 | all of these | 28/176 | 71%, 5% |
| | no zero-filling during the run (a first segment of 80 MiB) | 30/194 | 71%, 6% |
| | sparse segments | 33/148 | 75%, 7% |
| | no zero-filling, 6 ms between iterations | 40/186 | 66%, 4% |
| | no zero-filling, 5 ms or until the disk write completes | 29/157 | 72%, 7% |
| 3 | an interval of 0 to 8 ms from 50% busy | 29/125 | 71%, 5% |
| | 0 to 20 ms from 60% | 33/127 | 69%, 4% |
| | the same with a collection every second | 35/153 | 69%, 4% |
| 4 | 0 to 14 ms from 55% | 31/99 | 68%, 3% |
| | without huge pages | 30/100 | 68%, 3% |
| | profile-guided optimisation | 28/98 | 67%, 3% |
| | one batch of writes in each round trip instead of three | 31/102 | 65%, 3% |
| 5 | **0 to 14 ms from 55% (chosen),** twice | 28/97, 29/96 | 67%, 4% |
| | 0 to 8 ms from 50% | 27/114 | 69%, 5% |
| | one batch of writes in each round trip; 40 tiles failed over | 35/163 | 67%, 4% |
| | without S2, a fifth more TCP segments sent | 32/123 | 69%, 5% |
| 6 | the chosen settings with the new seeds 72 and 73 | 32/148, 31/125 | 69%, 4% |
| | a second processor on the one core, for the collector | 40/210, 41/178 | 72%, 5% |

## Decisions

- **Pace the loop by the machine's busy share** (`daemon/pacer.go`). batching.md rejected a fixed interval for four small processes on a machine. It therefore applies only on one
  core, to a node that uses 15% of it while as much is used outside the process. A fixed interval also does nothing for the slowest machines, whose iterations are longer anyway.
- **Compress responses of more than one segment** for the Go client, which asks for it in its upgrade request. Released clients do not, and work as before.
- **Collect every 10 s on one core,** within half the limit of the headroom. The median node grows from 100 to 150 MB, and the largest reached 241. On every machine, it took a packed
  node from 273 to 494 MB for no gain.
- **Three batches of writes in each round trip.** The client needs no signal from the node for this, since the round trip already grows with the node's load. The evidence is the weakest: one comparison
  gained 4 ms at the p50, one nothing, and the third was disturbed.
- Not kept, for lack of a clear gain: delayed ACKs (5% fewer segments received), any change to the segments, profile-guided optimisation (255 µs of CPU for each write with and without), `SCHED_BATCH`, a higher
  priority, and flushing all client connections on one tick of 5 ms. The last three left the machines 84 to 88% busy.
- Not built: writes and reads on one connection. The write stream's backpressure would then stop reads, and the tick above suggests little gain. It was [built later](one-connection.md).

## Wrong guesses

- *Zero-filling stalls the commits.* It is 3% of the node's CPU, and removing it changed nothing. The mean append takes 1.6 ms, and 99% take less than 16.
- *The loop's 500 µs for requests starves the busiest tile.* Its latency of seconds came from the window of one producer in the client.

## What remains

The target is missed by a factor of two to three. The settings were chosen with seed 71, and new seeds are slower.

Sampling every node each 100 ms shows that its slowest write follows its machine's idle time: 39% idle where that write takes under 20 ms, and 8% where it takes over 100.
A fifth to two fifths of the latter intervals lie around a collection, against 5% of the former. The loop then stops for 40 to 80 ms several times in a row.
