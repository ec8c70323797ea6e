# Baseline

Commit `d0b58e1055f6cb26e4aff6bf709bd5382ceb7774`: the first that runs the main job end to end.
Later versions are measured against it with these command lines.

```sh
# A: one process for each tile
sheaf bench --tiles 100 --overlaps 2000 --rate 3000 --duration 10s --warmup 2s

# B: the whole city, packed, at a quarter of the city's writes and reads, with all 40,000 watchers
sheaf bench --tiles 2000 --overlaps 40000 --nodes 16 --machines 4 \
  --rate 15000 --overlap-read-rate 2500 --tile-read-rate 125 --duration 10s --warmup 3s

# C: the whole city, packed, at the full city load
sheaf bench --tiles 2000 --overlaps 40000 --nodes 16 --machines 4 --duration 10s --warmup 3s
```

To compare two versions of the nodes under one generator, build the tag and add `--node-binary PATH`.

## Figures

A Firecracker VM with 32 AMD EPYC vCPUs, 125 GiB and one virtio disk, Go 1.26.8. The nodes and the generator share it, on
loopback, with TLS, encrypted datagrams and fsync. A and B alternated, three runs each; the figures are in run order.
**The machine was busy**: compilers and a simulation ran beside the benchmark, and the load average was 28 to 66. The
tails and the CPU per write are therefore loose. Time the tag again beside any version that is compared with it.

| | A | B |
|---|---|---|
| acknowledged writes/s | 2,987, 2,989, 2,992 | 14,935, 14,935, 14,938 |
| refused, failed or never agreed | 0 | 0 |
| acknowledgement p50, ms | 4.9, 3.8, 6.0 | 6.3, 9.0, 11.6 |
| acknowledgement p99, ms | 21, 16, 34 | 55, 65, 103 |
| write-to-agreed p50, ms | 8.3, 6.5, 10.0 | 9.4, 13.2, 17.0 |
| **write-to-agreed p99, ms** | **38, 28, 60** | **69, 88, 168** |
| the same, busiest tiles | 45, 33, 70 | 68, 95, 234 |
| the same, wide strips | 42, 38, 65 | 123, 108, 162 |
| the generator's own send delay, p99, ms (included above) | 3.7, 2.0, 9.6 | 27, 28, 11 |
| overlap reads agreed | 100%, 100%, 100% | 100%, 99.996%, 99.66% |
| server CPU per write, reads and watches included, µs | 4,759, 4,379, 3,497 | 978, 829, 723 |
| peer packets per write | 8.8, 8.8, 8.7 | 2.3, 2.0, 1.9 |
| fsyncs per write | 3.2, 3.2, 3.1 | 0.59, 0.49, 0.42 |
| resident memory of the median node, MB | 24, 24, 25 | 216, 212, 217 |
| final cells checked | 107,750 | 2,129,575 |
| violations | 0 | 0 |

C does not hold on that busy machine. Two runs, a few commits before the tag, acknowledged 53,800 and 53,200 of the 60,000
writes/s with a p99 write-to-agreed of 7.4 and 7.1 s, and 91% and 89% of the reads agreed. Both ended with every value right.

## What the figures suggest

- CPU per write falls as the machine gets busier, because batches grow. The cost is in wake-ups, packets and fsyncs, not in
  the writes. In A, half of the 8.8 packets per write are agreement rounds, and the 8,000 heartbeats a second cause many of them.
- In C the busiest overlap's p50 was 4 to 6 s while the overall p50 was under 1 s, so its node saturates first.
