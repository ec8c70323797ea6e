# The controller

The figures of the final version are in [Performance of the controller](../measurements/performance-control.md).

## The cluster state is one more replicated log

The state needs one writer, three durable copies, failover and a floor against old disks. A tile's log has all of these, so the state is
a tile with ID 0, and its owner is the controller. A second consensus implementation would have needed its own elections, membership changes and fault tests.

The controller acts only by committing placements. Each tile's owner follows its placement with the ordinary changes of voters and handovers.

## Reports go straight to the controller

The design had them go up a tree. A node reports only on a change and every 10 s, and a tree cannot merge reports of different tiles: the controller
would decode the same bytes, and the tree's inner nodes would need failure handling. In `BenchmarkController` every node reports each second, which is
the worst case, and 20,000 nodes cost the controller about 0.03 cores more than 1,000 do. That leaves out the datagrams' system calls and decryption.

## The cost of planning

A plan passes over all tiles, and so does the installation of its revision on every node. At 20,000 tiles the two take about 40 ms.

| change | cores at 1,000 nodes | at 20,000 nodes |
|---|---|---|
| a plan 250 ms after any report | 0.21 | 0.25 to 0.31; a mass failure did not finish in the time allowed |
| a delay of 50 µs for each tile, and no search for a replacement while no copy can start | 0.08 | 0.09 to 0.11 |

Those are single runs on a busy machine. An incremental plan would save more, but not the installation on the nodes, which the delay does reduce.

The model also showed that copies to machines that then fell silent held all 16 slots of a mass failure for ever. A tile now keeps its slot when its new
replica is replaced, and one without an owner holds none.

## The balancer

Each rule answers a failure in the simulator or on real processes.

| what happened | cause | rule |
|---|---|---|
| The first version moved **all** tiles off three loaded nodes when three empty ones joined | A former owner stays a backup, so its load fell less than predicted, and the tiles' loads were underestimated | A round sheds at most the donor's excess share of its tiles' load, and replicas are evened first |
| The first round after a rise moved an idle tile, and the busy ones needed two more rounds | The moving average had not settled | A deviation must last 3 s |
| Tiles of 0.0001 cores moved | Any tile counted while the donor was above the threshold | A tile needs a tenth of its machine's load for each tile |
| Growth from 3 machines to 6 stalled with the new ones up to 25% below the mean | The donors were just under their threshold of 18% | A machine 15% below the mean takes tiles, half its deficit in a round |
| Six of 36 tiles moved under a steady load | The owners' choice of primary backups shifts a tenth of a machine's load | A deviation under 35% must last 20 s |
| Four moves lowered a machine from 126% to 111% of the mean, where two should have | Its excess was from backups, and it stayed a backup of what it shed | Backups move too, which needs no handover |
| The busiest machine found no target | A less busy one's rest ended 0.4 s earlier, and its round made the targets rest | A round waits up to 2 s for the busiest machine |

Other thresholds for the receiving side failed: 13% kept tiles moving, and 18% left a machine 22% below the mean.

Known limits:

- Replacing a healthy replica leaves the tile with two voters until the copy ends. Moves of backups make that more frequent: 66 of the 98 moves of one run on 50 machines.
- When the load ends, tiles are evened by count, which undoes part of the placement for the next peak.
- A packed node batches more as its core fills, so its CPU use understates differences in load.

## Measuring a rolling restart

The first run sent `undrain` to the restarting node before it listened. Fourteen machines stayed drained, the controller moved replicas off
them, and the p99 rose to 440 ms. That run says nothing about restarts, but it lost no write.

## The first backup belongs to the placement

A simulated cluster that doubled still moved one or two tiles a minute after it had balanced, on 3 of 16 seeds. Owners kept the primary backup that most of their tiles
used, and any hedge could change that. A primary costs about 0.4 of its tile's load, so machines drifted between 0.8 and 1.3 of the mean with no move.

| Change, each on top of the last unless undone | Seeds of 16 that fail: cluster doubles | Three tiles become busy |
|---|---|---|
| None | 3 | 10 |
| The primary is the node with most of the owner's replicas (undone: each move changes other tiles' primaries) | at least 5 | 13 |
| The primary is the placement's first backup. The balancer models it, may exchange the two backups, and refines to 8% for 25 s after a large deviation | 0 | 9 |
| A move needs a gain of 5%, not 10% (undone) | 0 | 7 |
| A large deviation must last 6 s, not 3, and a small deficit is filled at once | 0 | 6 |
| The machines with the busiest tiles choose their targets before backups fill them | 0 | 4 |

After 3 s the averages showed only 60% of a new load, so the first round moved one busy tile too few. The second test requires three owners within 15 s, balance within
30 s and then no move for 70 s. Three of its four failing seeds move one or two tiles late.
[Balancing](balancing.md) describes the later changes.
