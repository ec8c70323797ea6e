# A killed site in the regional layout on one host

These are three runs of `tools/measure-sites.sh ./sheaf kill` at e3628373, with random seeds, on an otherwise idle 32-core AMD EPYC virtual machine.
Its 24 nodes share one disk. Site s0 owns 640 tiles, and is down from 3 s to 11 s. No write failed, and no checked value was wrong.

| Figure | Runs | Target |
|---|---|---|
| Healthy p99, ms | 119, 115, 52 | 100 |
| Outage of the slowest tile, ms | 709, 705, 717 | 1,000 |
| p99 from 2 s after the kill, ms | 209, 117, 163 | 150 |
| Reads agreed in that interval, % | 98.27, 99.25, 98.96 | 99.9 |
| p99 in the 14 s after the restart, ms | 367, 3,441, 2,589 | 1.5 times healthy |
| Slowest write, ms | 4,273, 8,567, 8,483 | |
| Failovers, of 640 that were needed | 640, 640, 714 | |

The return is the worst gap (K226), and is not diagnosed. In two runs, status calls to n23 failed because its event loop had not answered
within 1 s. That node creates the cluster, so the controller's planning of about 600 handovers is the first suspect. Runs with 12 nodes had not shown it.
That suspect was wrong; see [site-return](../decisions/site-return.md).

The packed city ran alternately at 6f7d712 and 3295e560, with 20 nodes for 8 s. Its p99 was 22, 19 and 23 ms against 27, 21 and 34, and its CPU per
write 259, 289 and 252 µs against 251, 283 and 237. So the gains of [write-cost](../decisions/write-cost.md) in the p99 did not show in these runs.
