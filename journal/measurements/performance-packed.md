# Performance on one machine

This page has the city on one large machine. Every run checks its answers, with TLS, encrypted datagrams and fsync on.
[Benchmarks](../../docs/internals/testing.md#benchmarks) defines the load and the measures.

| for | see |
|---|---|
| one process for each tile, on hundreds of machines | [Performance on many machines](performance-cluster.md) |
| outages, and what failover costs | [Performance of failover](performance-failover.md) |
| repair, balancing, restarts and changes of the topology | [Performance of the controller](performance-control.md) |
| a comparison with etcd, NATS and Valkey | [Peers](performance-peers.md) |
| single reads, watches, start-up and recovery | [Single operations](performance-operations.md) |

## The city on one machine

The machine is an otherwise idle 32-core VM: AMD EPYC, Go 1.26, ext4 on one virtio disk that completes about 26,000 fsyncs/s in total.
The nodes and the load generator share it, on loopback. Commit 72e014e, with a log for each tile, and dc5f4d6, with one for each node, ran alternately,
each with its own generator. A cell gives the median of three runs, and the worst in parentheses. The packed city is 2,000 tiles and
40,000 overlaps, with all reads and 40,000 watchers.

```sh
city="--tiles 2000 --overlaps 40000 --nodes 12 --machines 4"
sheaf bench $city --duration 10s --warmup 3s
sheaf bench $city --duration 5s --warmup 2s --saturate --batch 64 --in-flight 32768
```

| load | measure | 72e014e | dc5f4d6 | target |
|---|---|---|---|---|
| 60,000 writes/s | acknowledgement p99, ms | 14.1 (14.2) | 8.7 (9.5) | |
| | write-to-agreed p50, ms | 4.4 (5.0) | 4.2 (4.6) | |
| | write-to-agreed p99, ms | **16.6** (16.6) | 12.5 (13.2) | 10: missed |
| | overlap reads agreed | 100% (100%) | 100% (100%) | 99.9%: met |
| | CPU per write, reads and watches included, µs | 265 (267) | 226 (231) | |
| | peer packets per write | 1.33 (1.34) | 0.97 (0.98) | |
| | fsyncs per write | 0.19 (0.20) | 0.23 (0.24) | |
| | resident memory of the median node, MB | 290 (297) | 482 (491) | 250: missed |
| saturation | acknowledged writes/s | **484,000** (484,000) | 591,000 (558,000) | 600,000: missed |
| | agreement keeps up | in 3 of 3 | in 3 of 3 | met |
| | write-to-agreed p99, ms | 369 (430) | 438 (498) | |
| | overlap reads agreed | 98.4% (98.3%) | 99.5% (99.3%) | |
| | writes per CPU-second | 29,300 (29,100) | 38,700 (34,500) | |

These figures are of commit d250a01, before failover, from three runs:

| load | result |
|---|---|
| saturation with `--nodes 16` | 736,000 writes/s (727,000), and agreement keeps up |
| `sheaf bench --tiles 100 --overlaps 2000 --rate 3000 --duration 10s --warmup 2s` | write-to-agreed p50 2.5 ms (2.5) and p99 5.5 ms (6.7); 743 (720) writes per CPU-second |

## What limits it

- **Latency.** A write waits for a group commit on two nodes, on a disk that serves all nodes in turn. The p99 also follows the time
  for which the VM's cores wait for its host. [The journal](../decisions/packed-tail.md) has the time of each stage, before failover.
- **Saturation.** The busiest node's event loop is full, and the requests in flight queue there. More nodes divide that load.

## Settings for a large machine

Use one node for every two or three cores. Fewer nodes saturate their event loops, and more multiply packets and fsyncs.

On a machine of 16 cores or more, a node leaves out the core that takes the disk's interrupts, if one core has taken most of them
(the row `BLOCK` of `/proc/softirqs`). With that core in use, the city's p99 at commit d250a01 was 27 ms (30) instead of 12.5. A node whose CPU affinity is already restricted keeps
it unchanged, so leave that core out yourself when you use `taskset` or `CPUAffinity=`.
