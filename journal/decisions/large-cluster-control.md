# The controller and the commands at 20,000 tiles

## Repair of a mass failure

The limit of 16 copies at once, for a failure that is probably a partition, rebuilt a third of 60,000 replicas in 1,185 s in the controller's model.

| Limit | Result |
|---|---|
| 16 for each 50 running machines (the prototype) | 100 s on 1,000 machines. On 252 it gives 53 copies for the same replicas. |
| Tiles times the plan delay, over 32 s (chosen) | Still 16 for a city, and 625 for 20,000 tiles. A slot is reused only every few plans, and the plan delay grows with the tiles, so this keeps the duration constant. |

`TestOneControllerServesALargeCluster` runs real nodes in the simulator, with 50 kB in each tile, and stops every third machine. Times are simulated,
so they include the budgets and no CPU time. The repair includes a repair delay of 5 s.

| Machines, tiles | Creation | Apply | Drain | Repair |
|---|---|---|---|---|
| 252, 20,000 | 1.3 s | 0.2 s | 0.4 s | 69 s, in 66 revisions |
| 1,002, 20,000 | 1.7 s | 0.2 s | 0.3 s | 69 s, in 66 revisions |

A plan still visits every tile. `BenchmarkController` gives 0.07 to 0.08 cores for 1,000 machines on a busy host, of which the plans are about 40 ms
each second in the event loop of the controller's node.

## The whole state as one record

When its log reaches three states, the controller writes the next revision whole: 19 MB. With every revision forced to be whole, on a host with a load
average of 300, 11 such records were aborted during five moves. The next proposal was whole again, so a replica that is always too slow would have
stopped all revisions. The simulator showed that. After an abort the controller now writes deltas for a minute.

## Commands

A status described each drained machine with a pass over all tiles, so a drained site of 84 machines cost 84. One pass now sorts the placements by
machine. A waiting move or apply built the whole model twice in each poll of 50 ms, and needs only its nodes.

After any fault, `sheaf status` repeated its survey with 100 µs for each overlap of the cluster: the limit of 10 s. That allowance is for nodes that share
cores, so it now counts the overlaps of one host. On one busy host with 16 nodes, a settled status took 1.9 and 3.8 s in two runs, failed after 3 s in
another for a reason that was not recorded, and took 5 s with 40 nodes. It has not been measured on separate machines.

## Three processes with 20,000 replicas each

They never became ready, for two reasons.

1. Each probe reply rebuilt the list of owners that wait for a confirmation, and searched it for each. With 6,700 owners, that was 58% of all CPU
   samples, and two of the processes stopped answering. It is a set now.
2. Without that the profile is flat, and they still do not settle. One event loop creates 267,000 sides of overlaps and runs 20,000 elections, so it
   answers nothing for seconds. Its peers find it silent or unhealthy and take its tiles, which is the same work again on a loop that is as busy:
   after 100 s one node had counted 2,802 such handovers. With `--failure-timeout 10s` there were none, and two nodes were ready after 110 s, when
   the third had one replica left to catch up. They took 2 to 9 GB each.

[A window of elections](election-window.md) has since fixed the second.
