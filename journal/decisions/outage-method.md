# Timing an outage without multiplying the load

## Problem

Each tile of a failing machine got a probe write every 10 ms. That is 100 writes/s beside a load of 30, or of 15 in the regional layout,
and it arrives at successors that are already short of CPU time. For a site of 640 tiles the probes reached their limit of 10,000 a second, beside 9,600 of the load.

## Options

| Option | Outcome |
|---|---|
| Only the load's own writes | Lost. A quiet tile gets a write every 100 ms or less often, so the median tile's outage would be too short or missing. |
| One probe in flight for each tile | Lost by calculation. A healthy tile answers in 5 to 40 ms, so that is still 25 to 100 writes/s. |
| The gap between a watcher's agreed events | Kept as a second figure, `watch gap`. It covers every watched overlap, but cannot be below the heartbeat of 250 ms. |
| The load's writes, and one probe for each tile 30 to 90 ms after the fault | Chosen. The probe waits for the end of the outage, and counts from the fault's start. |

The probe's start is the declared one, so the figure includes the delay of the injection, and the clock skew of an external injector.
A drain or a SIGTERM stops a tile at a time of the node's choice. One probe missed the later pause of a quiet tile, so these faults now get one for each tile every 60 ms, which can understate its pause by that much. The drain figures that precede this change rest on the load's writes.

## Both methods on the same nodes

12 nodes with a core and 40 tiles each, 1,200 writes/s for each node, two kills and one freeze in each of two runs. The figures are the worst tile's, in ms.

| Cores | Probes every 10 ms | One probe |
|---|---|---|
| 35% busy | 194, 204, 218, 183, 192, 225 | 238, 197, 194, 180, 210, 207 |

With idle CPU time the two agree, so the new method does not flatter the result.
