# Growth

How memory, disk and latency follow the keys and writers that there have been. The nodes run on loopback on a 32-core AMD EPYC virtual machine,
with Go 1.26. Sizes are sums over the nodes. A cell gives the median of three runs, and the worst in parentheses. Commit dc5f4d6 never purged a key.

| target | result |
|---|---|
| memory, disk and p99 are flat over a year of trips | met |
| 3,000,000 deleted keys are purged within a minute | met for reads; missed for the cells in memory, which take about 90 s |
| read size is then within 20% of the start | met |
| memory and disk are then within 20% of the start | missed: 184 MB against 89, and 3.6 MB against 0.5, after two minutes |
| a key written by 800 tiles costs as much as a key with one writer | met for CPU after the purge delay; missed before it, and for memory |

## A year of trips

A line with a train every 4 minutes in each direction, for 18 hours a day, has 197,100 trips in a year. The [workload](../../docs/internals/testing.md#benchmarks) runs them
in 180 s on 16 tiles, each in its own process: 16,400 handovers and 50,000 writes a second. Each gateway restarts 12 times. Time is compressed, so the purge delay is 1 s,
which stands for two days. At the default of 20 s, this rate would keep more deleted keys at any time.

```sh
sheaf bench trains --duration 180s --idle 12s --timeout 20s -- --purge-delay 1s > new.csv
sheaf bench trains --duration 180s --idle 12s --timeout 20s --node-binary ./sheaf-dc5f4d6 > old.csv
sheaf-experiment plot-trains old.csv new.csv > growth.svg
```

![Memory, disk and p99 against time](growth.svg)

| | ad7e7de, month 2 | month 12 | dc5f4d6, month 2 | month 12 |
|---|---|---|---|---|
| resident memory, MB | 2,946 (2,967) | 3,085 (3,087) | 6,025 (6,070) | 26,032 (27,013) |
| disk, MB | 1,177 (1,222) | 1,284 (1,546) | 3,191 (3,457) | 14,821 (15,799) |
| p99 write-to-agreed, ms | 40 (40) | 32 (40) | 134 (143) | 3,031 (3,342) |
| read of one border, KB | 496 (522) | 696 (697) | 3,505 (3,510) | 20,990 (21,020) |
| CPU, cores | 13.2 (13.4) | 13.3 (13.6) | 10.5 (11.5) | 10.2 (11.0) |

The machine was otherwise idle, and the commits alternated. No run had a wrong answer or a failed call. From 20 s on, the samples of ad7e7de range over 2,848 to 3,095 MB of memory,
860 to 1,653 MB of disk, 461 to 711 KB for a read, and a p99 of 29 to 90 ms. It uses about 30% more CPU.

One run of `sheaf bench trains` at commit 0ca6af8 had all defaults, including the purge delay of 20 s, on a VM with 32 AMD EPYC cores. All 197,100 trips arrived, with no wrong answer. From 50 s to the
last departure at 240 s, memory ranged over 3,121 to 3,488 MB, the disk over 1,357 to 1,909 MB, and the p99 over 39 to 105 ms. The last four samples average 6% more memory and 14% more disk than the first four of that time.
A minute after the last trip, the cluster had no cell, 854 MB of memory (451 at the start) and 50 MB of disk.

## 3,000,000 keys created and deleted

Three one-tile nodes, at the default purge delay. The border keeps 1,000 other keys. Times count from when both tiles have every delete.
**Other work kept the machine busy**, and the three runs were concurrent. dc5f4d6 ran once.

```sh
go test ./test -run '^$' -bench DeletedKeys -benchtime 1x   # SHEAF_NODE_BINARY selects another executable
```

| | start | deleted | after 1 minute | after 2 minutes | dc5f4d6, after 2 minutes |
|---|---|---|---|---|---|
| resident memory at 5a4bd68, MB | 89 (90) | 2,957 (3,351) | 1,305 (1,329) | 184 (187) | 5,049 |
| disk, MB | 0.5 (0.6) | 2,273 (2,320) | 1,399 (1,417) | 3.6 (5.0) | 2,190 |
| read of the border, KB | 58 | | 58 | 58 | 180,058 |

## A key written by 800 tiles in turn

A corridor of 800 tiles on three nodes, at the default purge delay. One key of the line-wide strip is written 20 times a second: 800 times by one tile or by each in turn,
and then by one tile. The four clusters ran at the same time on the otherwise idle machine. CPU is that of all nodes, idle work included.

```sh
go test ./test -run '^$' -bench KeyOfManyWriters -benchtime 1x
```

| | 5a4bd68, one writer | 800 writers | dc5f4d6, one writer | 800 writers |
|---|---|---|---|---|
| CPU ms for each of the 800 writes | 26 (26) | 86 (87) | 12 (14) | 74 (86) |
| for each write straight afterwards | 27 (27) | 101 (117) | 13 (14) | 135 (139) |
| for each write 45 s later | 24 (25) | 26 (29) | 13 (14) | 134 (165) |
| resident memory after the 800 writes, MB | 195 (196) | 1,384 (1,457) | 426 (458) | 3,846 (3,858) |
| at the end | 193 (195) | 372 (391) | 252 (255) | 4,263 (4,292) |

A key keeps an entry for each tile that wrote it within one or two purge delays, which is most of the 800 at this speed. A write that reaches 800 tiles costs twice
the CPU of dc5f4d6 even with one writer.
