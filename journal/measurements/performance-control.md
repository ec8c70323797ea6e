# Performance of the controller

[Operations](../../docs/operate/operations.md) describes repair, balancing and `sheaf topology apply`. Latencies here are the p99 of write-to-agreed.
No write failed on real processes, and the check of every final cell and agreed value found nothing wrong.

| Target | Result |
|---|---|
| A new line is everywhere within 5 s | Met on 200 nodes: 2.5 to 4.5 s in six applies. On 2,000 **simulated** nodes, 2.4 to 4.2 s in three. |
| Redundancy within 10 s of the repair delay, as a tile's three machines are destroyed in turn | Met: at most 2.8 to 6.9 s, for six machines in two runs. |
| While 50 machines restart in turn, at most 1.5 times the healthy p99 | **Missed:** 43 against 25 ms, or 1.7 times, in one run. |
| From a placement by geography, within 2 minutes as good as the offline planner | **Missed narrowly:** from 81 ms to 28 and 31 ms in two runs, against 26 and 28 ms for the planner's best. |
| The p99 is back within 30 s after the busiest border moves | **Missed:** from a peak of about 100 ms to 37 and 40 ms in two runs, which is 1.3 times the earlier p99. |
| Growing from 3 machines to 6, load within 20% of even in 2 minutes | Met: after 20, 30 and 60 s. At 2 minutes it was within 4, 6 and 13%. |
| The [storm targets](gossip-storms.md) hold when 300 tiles are cut off for longer than the repair delay | Met in the simulator: 1.11 and 1.32 times the steady bytes, 1.02 times the p99 acknowledgement, agreed in 0.5 s. |
| The controller of 1,000 machines and 20,000 tiles uses under 0.2 cores | Met in a model: 0.04 to 0.10 cores, and 0.13 in the busiest 10 s. |

## On 50 machines

The machines and the load are those of [Performance of failover](performance-failover.md#method): 200 tiles with a process each, on one-core
virtual machines whose speeds differ by up to a factor of two. The version is commit 6a2a29c. These rows were not run on 500 machines.

| Row | Method |
|---|---|
| New line | Ten new tiles alternate with ten present ones. The time is that of `sheaf topology apply`, from its start. The p99 was 88 ms over three applies in 18 s, since every node compiles the change on its busy core. |
| Destroyed machines | With `--repair-delay 5s`, each machine is killed, wiped and silenced 16 s after the previous one. One run took the machines of the busiest tile. The time ends with the first survey that reports `redundancy_restored`; a survey took 0.8 to 3.9 s. |
| Restarts | Every 3 s, one machine runs `sheaf cluster drain`, stops its nodes with SIGTERM, starts them and runs `undrain`. That took 1.5 s at the median. The healthy p99 is from the 24 s before, and it was 33 ms in the 9 s after. The cause of the miss is not established; each restart hands four tiles over twice, and starts four processes on one core. |
| Balancing | The load has the whole city's busiest overlap: `--rate 5500 --busiest-rate 5000`. The offline placement comes from commit dc5f4d6's `sheaf topology balance --steps 10000`, applied once or twice, and runs for 16 s with `--disable-balancing`. |
| Moving border | The same runs continue with `--shift-at 120s`. |

| Placement | p99 of each run, ms |
|---|---|
| By geography, with no balancing | 81 |
| Offline, planned once | 36, 39 |
| Offline, measured and planned again | 26, 28 |
| Balancer, seconds 15 to 20 | 30, 27 |
| Balancer, seconds 100 to 120 | 28, 31 |
| The first 5 s after the border moves | 91, 106 |
| 30 to 50 s after it | 37, 40 |

The busiest machine's nodes used 0.33 cores by geography and at most 0.25 from 10 s after the start or the move, against a mean of 0.18 (first run).
The balancer evens CPU use and does not see latency. The new border's best offline placement was not measured, so part of the last row may be the border's own.

```sh
sheaf bench --topology city.json --credentials credentials --shard "$index/6" --start-at "$start" --warmup 1s --duration 170s \
  --rate 5500 --busiest-rate 5000 --shift-at 120s --output "shard$index.json"
sheaf bench merge --interval 100-120 --interval 120-125 --interval 150-170 shard*.json
```

## Growth

`tools/measure-growth.sh ./sheaf` runs the whole city at 60,000 writes/s on one 32-core AMD EPYC machine. Each simulated machine is four cores with four nodes.
These are three runs of commit 003a1d6, whose balancer reacted sooner to a small deviation and moved no backups for their load.

The p99 was 35 ms on three machines, 58 ms in the 30 s after the apply, and 26 to 29 ms from then to 110 s. In the slowest run the host withheld
CPU time: those figures were 233, 3,310 and 240 ms, with 186 failovers. A node batches less when it has time to spare, so every machine still used over 2.5 of its four cores.

## Simulated

| Row | Command | Method |
|---|---|---|
| New line | `go test ./internal/testing/experiment/citysim -run - -bench Apply -benchtime 1x -timeout 1h` | The city load with no watchers. Every compile takes 20 to 60 ms, so add about 0.4 s for the nodes whose tiles change. Four writes had an unknown outcome, which a client would repeat. |
| Cut | `sheaf-experiment storm --tiles 2000 --faults district,scattered --repair-delay 10s --cut 20s --steady 3s --healed 8s` | One run of each, of 15 minutes and 20 GB. Without retries, 13 and 34 writes failed after the heal. |
| Controller | `go test ./internal/core/controller -run - -bench . -benchtime 1x -cpu 1` | The real controller, with 1,000 or 20,000 modelled nodes that each report every second, while it balances, repairs six machines or faces 150 silent ones. Three runs of commit 003a1d6 on the 32-core machine. Sockets and the disk are left out. |

A new topology travels whole, down a tree with four children for each node, so the time of an apply grows with the file and with the tree's depth.
