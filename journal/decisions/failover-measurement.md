# Measuring failover

journal/measurements/performance-failover.md has the final figures.

## Timing an outage

| Option | Outcome |
|---|---|
| From the injector's time of the fault to the next agreed write | Lost. The machines' clocks differed by up to 50 ms, and after SIGTERM a write succeeds before the handover begins. |
| The longest gap between the load's own writes to a tile | Lost. A quiet tile gets about ten writes a second, so its healthy gaps reach several hundred ms. |
| The slowest of probe writes sent every 10 ms around the fault | Chosen. It needs one clock, and the same figure for the second before shows the noise. |

That noise is large. On one-core machines the slowest of 400 healthy probes typically took 25 to 75 ms, so this measure cannot show the 30 ms of the SIGTERM target there.
The median handover, 90 or 275 ms by layout, still took over three times that noise.

## Mistakes

- Running `nft` at the moment of the fault took up to 160 ms of the victim's only core. The rules are now installed beforehand, with `meta time`.
- A machine that had failed three times in 35 s had none of its tiles back 13 s later, because of the return's backoff, and its fourth "outage" measured nothing.
  The report now gives the tiles that the machine owned, and each machine fails once in a run.

## The failure timeout

50 machines, a process for each tile, commits e436f46 to 327d411. An outage is that of the worst tile; a cell has one to three runs with four silent or killed machines each.

| `--failure-timeout` | Outage, ms | Degraded p99, ms | Failovers when healthy |
|---|---|---|---|
| 150 ms | 284 to 643 | 187 | 6 in 10 minutes (9c9d3ef) |
| 120 ms | 282 to 497 | 166 | not measured |
| 100 ms | 254 to 439 | 151 | none in 30 s |
| 70 ms | 195 to 278 | 127 | 24 in 4 minutes |

**Wrong guess: a shorter timeout would meet the 250 ms.** The part after the verdict is as large as the timeout and varies more. In the nodes' logs a backup found the owner silent 150 to 240 ms
after the fault, owned the tile 10 to 190 ms later, and acknowledged the first write after another 10 to 240 ms. Almost all of an outage precedes the acknowledgement. A few tiles were the slowest
in most runs, also in handovers. On idle cores the whole part takes 13 ms (peerbench), so we attribute it to CPU contention; it was not profiled. The default stays at 150 ms, since even that causes false failovers there.

Not tried: a backup that keeps its cells loaded, and holding only the writes to a stale strip instead of all that follow the first.

## Healthy cost

Commit packets rose from 2.2 to 3.6 for each write with a process for each tile, and fsyncs fell from 3.0 to 2.5. On the packed city, peer bytes rose from about 350 to 690 for each write.
Three constants were tried there, three runs each, against a CPU of 245 to 255 µs per write and a p99 of 11.7 to 18.6 ms. None moved either beyond the noise, so none was changed.

| Change | CPU per write, µs | p99, ms | Peer bytes per write |
|---|---|---|---|
| `maxBatchesInFlight` 4 instead of 2 | 249 to 254 | 10.8 to 17.5 | 680 to 696 |
| `busyLazyDelay` 200 ms instead of 40 | 249 to 251 | 10.9 to 17.4 | 626 to 639 |
| `minLogInterval` 500 ms instead of 100 | 236 to 250 | 11.0 to 22.9 | 638 to 666 |

## Against etcd

`--failure-timeout 10ms` gave write gaps of 20 to 26 ms and watcher gaps of 25 to 33 ms, at the same idle CPU. The documented setting is 20 ms, which already halves tuned etcd's gap and leaves more slack.

Debian and conda-forge had only etcd 3.4, and Debian NATS 2.9, so peerbench still builds the current releases from their Go modules.
