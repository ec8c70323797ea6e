# Does the final code hold at national size?

**Question.** With all fixes, do 216 one-core machines under the national load fail no write without a fault, and none from 20 s after a site's return or a power loss of all? Is every answer right, and where does the time go?
The trouble at this size came from the number of peers and clients that react to one late machine, which neither one host nor 54 machines have.

**Method.** `tools/measure-machines.sh` at a252a406 with `SEED=33`, default settings and 10 s of warm-up: 17,280 tiles, 259,200 writes a second, and 36 generators, with round trips of 7, 15 and 20 ms and an MTU of 1,500.
These are single runs, in this order on one cluster. The machines differ in speed, lost a median of 5% and up to 52% of their time to their hosts, and send through a tunnel on the same core. In each run 8 to 16 generators sent over 10 ms late at the p99.

| Run | Failed writes | Write-to-agreed p50, p99, ms | The floor's | Reads agreed, % |
|---|---|---|---|---|
| No fault, 30 s | 0 of 7.8 million | 38.7, 180 | 17.7, 73.7 | 99.4 |
| A site killed for 20 s, of 80 | 0 of 20.7 million | 56.8, 406 | 18.2, 76.8 | 96.4 |
| All machines lose power for about 8 s, of 80 | 1.12 million; none sent over 9 s after the restart | | | 89.4 |

Each run checked 18.1 million final cells and 62 to 110 million agreed values, and none was lost or wrong.
The median tile of the killed site was agreed again after 0.8 s, and the slowest after 2.3 s. While the site was down the p99 was 469 ms. Redundancy was back 36 s after its restart.
After the power loss the p99 stayed above 1 s for 30 s.

The same kind of machines had failed 0.19% of the writes in the kill [before](national-speed.md), with a floor's p99 of 123 ms. Much of the difference may be this set's lower contention; [K495](../bugs/overload/k495-saturated-successor.md) still shows on slower ones. The rush hour was not run.

## Where the healthy run's time goes

The limit is the floor of the same run: only the messages and fsyncs that the promises need. The p50 is 2.2 times that, and the p99 2.4 times.

| Phase by machine, ms | p50: half | 90% | last | p99: half | 90% | last |
|---|---|---|---|---|---|---|
| Send to acknowledgement | 33 | 49 | 119 | 90 | 197 | 623 |
| Acknowledgement to agreed | 0.6 | 1.5 | 27 | 43 | 74 | 295 |
| Both | 37 | 53 | 127 | 111 | 229 | 655 |
| Floor | 15 | 24 | 51 | 53 | 94 | 295 |

| % of the core | The node | Its system calls | The tunnel and other processes | Interrupts | Disk | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| Median machine | 19 | 8 | 29 | 6 | 1 | 5 | 30 |
| 90% | 21 | 9 | 34 | 7 | 2 | 19 | 37 |

The last ones had more work or a slower machine. The machine that writes the busiest overlap had 27% of the slowest 1% of the writes, and four with 46 to 52% steal had 31%.
The typical write's excess over the floor is still before its acknowledgement, where the pacing of commits trades latency for packets.
