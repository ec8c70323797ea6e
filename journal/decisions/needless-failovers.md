# Failovers in the regional layout without a fault

## Problem

On 24 one-core machines in three sites, 6f7d712 had 36 to 83 failovers and 66 to 130 handovers in 15 healthy seconds. A machine has 80 tiles, so that is about one wrong verdict in each run, and the return of its tiles.

## What one host can show

Each node ran pinned to a core, behind a user-space tunnel on that core which spent 45 µs on each packet. A real-time process took the core in log-normal bursts.

| Imitation | Result |
|---|---|
| No tunnel and no steal, 12 nodes | no failover |
| 13% steal in bursts of up to 60 ms, 12 nodes, 71% busy | no failover in 30 s; the longest iteration of an event loop took 66 ms |
| The same on a core that is 25% slower, 24 nodes on 32 cores | overload; iterations of 500 to 1,180 ms that used under a tenth of the core, mostly during a collection |

The answer thus follows from the guessed parameters. **The question for real machines:** when a node answers no probe for 150 ms, is it the host that withholds the core, the tunnel that queues
the packets, or the process that does not run its event loop? Twelve machines with the regional load for each, and one generator, suffice.
