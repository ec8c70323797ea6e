# The pause of a site that stops without a drain

## Problem

The target is no pause above 300 ms. On the regional layout, the slowest tile's write took 220 ms to be agreed when its site was drained, and 403 ms when all its nodes got SIGTERM at once.

## What the slowest write waits for

A trace of each phase, with six nodes, 160 leaving tiles and round trips of 7, 15 and 20 ms. The host was busy. The two tiles below are neighbours on one node, and times are in ms since the signal.

| Step | t137 | t145 |
|---|---|---|
| The owner stops admitting | 502 | 598 |
| It resigns | 513 | 619 |
| The successor has its answers, and fences | 548 | 656 |
| It installs its epoch | 578 | 706 |
| It commits and serves | 602 | 735 |
| The clients call it | 605 | 736 |
| Their overlaps are agreed again | 810 to 839 | 810 to 839 |

- A handover is three round trips between the two remaining sites. The epoch excludes the leaving voter, so its commit needs the farther site, which a drain's does not.
- It took 70 to 110 ms while a node had 4 or 8 at once, and 100 to 166 ms with 16.
- The wait for a slot is no pause, since the tile serves meanwhile. The clients find the new owner within 5 ms.
- **The worst pause is two handovers in a row.** The neighbour leaves before the first tile's new owner has agreed with it. A free slot goes to the next tile in the node's list, which is often a neighbour.

## Options

Each figure is one run, in ms. Runs of the same build differ threefold on this host. No run had a failover or a failed write.

| Slots | Median tile | Slowest tile | Last tile left after |
|---|---|---|---|
| 4, doubled every 300 ms, as now | 206, 220 | 491, 532 | 1,170 |
| 128 from the start | 393, 368 | 579, 555 | 500 |
| 5, doubled after 1.2 s | 131, 123 | 363, 312 | 1,695, 1,543 |

The last row leaves too little of the 2 s that a node has to stop. The next attempt kept 4 slots, and added those needed to begin all handovers at an even rate within 1.25 s. These ran alternately, with four seeds:

| Slots | Median tile | Slowest tile | Last tile left after |
|---|---|---|---|
| As now | 223, 165, 189, 329 | 534, 290, 351, 1,062 | 970 to 1,590 |
| An even rate | 144, 160, 183, 349 | 340, 304, 389, 725 | 1,380 to 1,430 |
| The same, with preloads until 1.25 s instead of 0.7 s | 164, 173, 269, 258 | 321, 364, 639, 451 | 1,390 to 1,440 |

In the simulator (`BenchmarkOutage/site-shutdown`), the even rate changed the slowest write from 162 to 165 ms, left the watch gap at 491 ms, and took 1.40 s instead of 1.09 s.

## Decision

Nothing changes. The even rate met the target in no run, gains nothing beyond the noise, and uses a third of the margin before tiles fail over. **The target stays missed; a drain before the stop meets it.**

Two handovers of 90 ms and two synchronizations already take about 300 ms, so a fix must keep neighbours from leaving one after the other. A node could order its own tiles,
but 80 tiles in about 1 s leave few that have no recent neighbour, and no node knows when a neighbour on another node will leave. A longer time to stop would allow it. Neither was built.
