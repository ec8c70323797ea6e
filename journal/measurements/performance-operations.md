# Performance of single operations

These figures are for commit d250a01, before failover, on a 32-core AMD EPYC virtual machine, with Go 1.26 and ext4 on one virtio disk. Three one-tile nodes
run on loopback, without TLS. **Other work kept the machine busy** (load average 50 to 130), so an idle machine is faster. A cell gives
the median of three runs, and the worst in parentheses. [Performance](performance-packed.md) has the figures under load.

## Calls

One call at a time, in milliseconds; a run is the mean of 20 calls. A typical overlap has 25 cells and a typical tile 1,000.

```sh
go test ./test -run '^$' -bench Calls -benchtime 20x -count 3
```

| cells | 25 | 250 | 1,000 | 10,000 |
|---|---|---|---|---|
| `ReadOverlap`, agreed | 0.48 (0.53) | 1.3 (1.4) | 1.7 (2.2) | 15 (15) |
| `ReadTile` | 0.76 (0.87) | 0.87 (1.0) | 2.0 (2.1) | 11 (12) |
| `ReadTile` as JSON, not decoded | 1.1 (1.3) | 1.2 (1.2) | 2.6 (3.0) | 13 (16) |
| `Watch`, until its snapshot | 0.52 (0.69) | 0.99 (1.1) | 2.0 (2.2) | 11 (11) |
| `sheaf get`, process start included | 24 (27) | 29 (29) | 31 (33) | 77 (78) |
| `Write` of that many keys | 1.8 (1.9) | 2.5 (2.8) | 4.9 (5.2) | 30 (35) |
| `Write` as JSON | 2.5 (2.7) | 4.7 (4.8) | 9.5 (10) | 64 (64) |

## Interfaces

`BenchmarkInterfaces` has since replaced `BenchmarkCalls`. It times a write, two reads and a watch's snapshot of 1 to 10,000 cells through the Go client, gRPC and JSON (each direct
and forwarded), the command line and the TypeScript client.

```sh
go test ./test -run '^$' -bench Interfaces -benchtime 20x
```

Its first runs, at 6fef7fd on a shared host, served only to rank the gaps to the Go client:

| interface | small calls | 10,000 cells | cause |
|---|---|---|---|
| gRPC | 1.6 times as long | 1 to 1.3 | HTTP/2; [reduced](../decisions/forwarding.md#socket-writes) |
| forwarded gRPC | 2.6 to 3.5 | 1 to 1.3 | the same, twice, and all of it on the nodes |
| JSON | 1.7 to 2 | 3 to 5 | mostly protojson in the caller |
| TypeScript | 6 to 7 | 2.5 to 3.3 | once warm, a call takes as long as a bare `fetch` of Node.js 20 |
| command line | 20 to 30 ms | 9 to 10 | starting the process takes about 15 ms |

## Start-up

Every node reads and validates the whole topology file before it listens. That time adds to the recovery below, and the
memory is returned afterwards.

```sh
go test ./test -run '^$' -bench StartWithCityTopology -benchtime 3x
```

| | 2,000 tiles, 40,000 overlaps | 20,000 tiles, 400,000 overlaps |
|---|---|---|
| until the node listens, s | 0.32 (0.39) | 3.4 (3.5) |
| peak resident memory, MB | 75 (75) | 551 (551) |

## Recovery

From the start of a killed node's process, in seconds. It owns the keys of one border strip.

```sh
go test ./test -run '^$' -bench '^BenchmarkRecovery' -benchtime 3x
```

| | | 100,000 keys | 1,000,000 keys |
|---|---|---|---|
| with its disk | until it acknowledges a write | 0.26 (0.29) | 1.3 (1.4) |
| | until redundancy is restored | 0.27 (0.30) | 1.3 (1.4) |
| with an empty disk | until it acknowledges a write | 0.41 (0.46) | 3.2 (3.3) |
| | until redundancy is restored | 0.62 (0.62) | 3.5 (3.6) |

An empty disk is filled within the backup's [gossip budget](../../docs/operate/operations.md#node-settings), here the default of 10 MB/s. That takes most
of the time for a million keys, and a higher budget shortens it.

## Memory and disk

One client rewrites the integer keys of a border strip as fast as it can, at least five times over and a million writes in all. The
figures are peaks in MB, and [Operations](../../docs/operate/operations.md#sizing) turns them into rules.

```sh
go test ./test -run '^$' -bench Sizing -benchtime 1x -count 3
```

| node | resource | 1,000 keys | 100,000 keys | 1,000,000 keys |
|---|---|---|---|---|
| the owner: cells and log | resident memory | 216 (224) | 263 (289) | 945 (967) |
| | disk | 64 (71) | 140 (141) | 612 (615) |
| the neighbour, which is also a backup: cells and log | resident memory | 190 (210) | 274 (285) | 863 (924) |
| | disk | 70 (90) | 121 (126) | 658 (674) |
| the other backup: log alone | resident memory | 57 (61) | 96 (102) | 370 (449) |
| | disk | 64 (87) | 94 (107) | 600 (636) |

## Topology files

The worst of three runs on a shared 32-core AMD EPYC machine under other load, for
`generate --tiles 2000` (40,000 overlaps, 8 MB):

| operation | time | peak memory |
|---|---|---|
| a node loads the file, on one core | 0.39 s | 61 MB, of which 1.8 MB stays live |
| the same at 20,000 tiles and 400,000 overlaps | 3.7 s | 525 MB, of which 8.1 MB stays live |
| `check` | 0.54 s | 89 MB |
| `calibrate`, with an error in every `position` offset | 0.60 s | 88 MB |

`go test ./internal/tooling/generate -run '^$' -bench LoadLocal -cpu 1` times the first two. The last two are
from commit d250a01.
