# Overload on 216 machines

## Questions

One host shows that a slow node no longer gets more packets from its peers and clients ([K226](../bugs/overload/k226-work-for-each-tile.md)). It cannot show 200 senders, or machines
that differ in speed. An earlier trial of [shedding](../bugs/overload/k293-slow-owner.md) passed on one host, and made 216 machines far worse.

1. With default settings and no fault, does any write fail?
2. Do writes still fail 20 s after a killed site has restarted, or after all machines have lost power?
3. Does shedding help or harm there?

The smallest cluster that has shown the overload has 216 one-core machines and 36 four-core generators.

## Results

These are single runs of `tools/measure-machines.sh` at c251735a with `SEED=7`, in this order on one cluster: 17,280 tiles, 259,200 writes/s, an MTU of 1,500, and round trips of 7, 15 and 20 ms.
The machines differ in speed, lost a median of 5% and up to 53% of their time to their hosts, and send through a tunnel on the same core. In each run, 4 to 24 generators sent over 10 ms late at the p99.
The last column is from an earlier independent model-run test, on other machines of the same kind and with balancing off, except after the power loss.

| Run | Failed writes | p50, p99, ms | Floor | Reads agreed, % | Overload handovers | Failed at 0971154d |
|---|---|---|---|---|---|---|
| No fault, 30 s | 0 of 7.8 million | 38.7, 234 | 16.9, 89 | 98.2 | 0 | 0.7%, rising |
| A site killed for 20 s, of 80 | 0 of 19.7 million | 57.6, 426 | 16.9, 77 | 95.7 | 82 | 4.2%, and tiles down 2 minutes after the load |
| All machines lose power for 7 s, of 100 | 1.23 million; none sent over 14 s after the restart | | | | 1,635 | 6% still 45 s after the restart, at half the load |

No check found a lost or wrong value. Two of the 36 generators missed the start of the kill, so it had 95% of the load. In its first two seconds the p99 was 1.8 s, and the slowest write took 3.8 s.

1. No write failed without a fault. There were still 218 failovers of tiles whose owner was only slow.
2. No write failed during or after the kill. After the power loss the last failed write was sent 13 s after the restart, and the p99 was below 400 ms from 21 s on.
3. Shedding stayed rare, and did no visible harm. A build without it was prepared and not run, since nothing failed that it could have explained. Its own gain at this size is therefore unknown.

The latency has not improved: the healthy p99 is 2.6 times the floor's. The rush hour was not run. The cluster used 86 core-hours.

## What the fixes of 0.7.0 cost on one host

These are three alternating runs of the packed city (`sheaf bench --tiles 2000 --overlaps 40000 --nodes 12 --machines 4 --duration 8s --warmup 3s --rate RATE`) on an otherwise idle
32-core AMD EPYC virtual machine. No write failed and no check did. This load has no claims and no TTL, so it shows nothing of their costs.

| Writes/s | | 0971154d | 2f68144b |
|---|---|---|---|
| 60,000 | p99, ms | 13.4, 11.0, 10.8 | 10.0, 10.7, 10.0 |
| | CPU for a write, µs | 232, 236, 243 | 238, 240, 247 |
| 240,000 | p99, ms | 88, 92, 95 | 93, 81, 77 |
| | CPU for a write, µs | 57.0, 57.6, 57.9 | 57.9, 57.8, 58.5 |
