# First use

The product was used from a fresh clone with only the README and the manual: the command line, curl, grpcurl, a stock
grpc-go client, the Go client from another module, both examples, both GTFS feeds, and a deployment with credentials and host
names on three and four network namespaces. Figures are from a VM with 32 AMD EPYC vCPUs at a load average of 30 to 125,
and from single runs unless a count is given.

## A burst ended in unknown outcomes

200 streams offered 3 million writes/s to one node for 6 s. Memory stayed below 650 MB and the node answered in 4 ms
afterwards, but it aborted once a second: 4,729 requests had an unknown outcome and 3,691 committed. The commit queue was
limited in bytes, and a starved processor could not commit them within the timeout. On a less busy machine and a later
commit it did not recur, so it was reproduced in the simulator: 500 Mbit/s offered to a link of 100 Mbit/s for 3 s
(`go test -v ./internal/node`), with `sheaf bench --shape corridor --tiles 3 --nodes 3 --saturate --batch 64
--in-flight 131072 --keys-per-strip 20000 --duration 3s --warmup 1s --retry-timeout 0` as the healthy case.

| refuse while more than 2 MiB wait, and | committed | refused | other failures | healthy saturation |
|---|---|---|---|---|
| never (only the limit of 24 MiB) | 275 | 1,563 | 1,162 | no refusal; 423,000 writes/s, worst of three |
| the oldest write is 100 ms old | 275 | 2,654 | 71 | not measured |
| the oldest is 50 ms old | 241 | 2,759 | 0 | 6% refused |
| that, and the queue needs over 400 ms at its rate (chosen) | 264 | 2,736 | 0 | no refusal; 479,000 writes/s, worst of three |

The two throughputs are within this machine's noise. **Wrong guess:** the first test wrote 62 KB of one letter and saw no
overload at all, because the link compresses. So had the first trials of large texts under loss.

With random text and 2% loss, a 64 KiB write took at most 12 ms at a round trip of 2 ms, and 143 ms at 10 ms; all 160 reads that
followed were agreed. A request of 60 such texts took 0.6 s at 2 ms and **never committed at 10 ms**, with or without loss: a
transfer moves one window of 64 fragments in each round trip. That limit is documented, not fixed.

## Watches

| stumble | change | rejected |
|---|---|---|
| A snapshot of 100,000 cells has 6.4 MB, and stock gRPC accepts 4 MiB | Events are cut at 3 MiB into unsettled parts, and a new read follows. A stock client held the overlap as agreed after 168 ms | Parts of 1 MiB would also cut the deltas of a saturated overlap, which would then never be agreed. An agreed last part would come from a read that began before the earlier parts were sent |
| An agreed event that expired stayed unsettled until the next heartbeat, which may be 60 s away | The node reads again: at once if the event had cells, otherwise at its next check | Repeating every expired heartbeat at once multiplies their load by up to 2.5 when the node is already behind |
| The Go client replaced a stream after 500 ms of silence, so an overloaded node had to send every snapshot again | It reports the silence and keeps the stream. Responses carry `elapsed_ms`, and count as unsettled until their delay is back within a heartbeat interval | Trusting whatever follows a silence would show events that waited in a buffer as agreed |

`ReadOverlap` still returns one message, since pages could not share one version without holding it on the node.

## Procedures that stalled

- **Moving a node, or replacing a machine at a new address.** The manual applied the file to the other machines first. A node
  whose backup had stopped less than 5 s before then waited for it indefinitely, and the manual started that backup last.
  The moved node now starts first.
- **Adding a node.** `status --wait --can-restart` waited for the new node, which waits for the restarts. It now leaves
  out nodes that an older running generation lacks.
- **A forgotten `--bootstrap`** logged `node started` and nothing more. A node now logs what it waits for.

After these changes, one 70 s run of `sheaf verify --topology` covered a rolling restart, a replaced machine and nine
generations (tiles, offsets, a field, nodes added, removed and moved, a backup), with 17,607 acknowledged writes and no violation.

## Smaller findings

- The trains of `sheaf dev` overwrote and deleted `train-N`, the key of every example. They now write `demo-train-N`, and stop
  periodically so that `status --wait` can succeed.
- The Go client took any `failed_precondition` that contained "is owned by node" for a stale route, and a key can contain that.
- A node stores only hashes of names, so it cannot name a strip that a file removed. `sheaf machine` compares the file with the
  one it ran before and names it. A file of names in each data directory was rejected: a wiped node would still lack it.
- 50 watchers that read nothing left the node at 85 MB and writes at 3 ms. 128 clients that sent oversized requests took it
  to 740 MB, and small writes took at most 14 ms. A JSON request of 1.3 million empty writes is refused only after it is
  decoded, in about 0.5 s, and such requests are decoded one at a time.
- Each of the 11 fuzz targets ran for 15 s without a failure.

## Second pass, at commit 894161f

The README's commands, `go test ./...`, curl, both examples, the dashboard, kill, pause and wipe, and three namespaces with
credentials worked as documented. So did `sheaf bench floor` and `sheaf bench calm`. One program (1,000 pipelined writes, a
watch, both reads, a refused write) compiled unchanged against the client of 30f4c50 and the present one, and gave the same
results. Topology files with a byte order mark or CRLF ran in one cluster with a plain one.

### The roll-out of `balance` stalled

The manual's order, old machine and then new machine, was written for one node. `balance` moves several, often to different
machines. The first of those restarted a node whose backup was moving to the second, and never logged `reload complete`.

18 nodes on six namespaces, `sheaf bench --rate 200 --busiest-rate 2500` throughout, `balance --duration 4s`, one run each:

| order of the new machines | generations | with two new machines | stalled | writes refused | slowest acknowledgement | violations |
|---|---|---|---|---|---|---|
| one at a time; a stall was ended after 15 s by going on | 3 | 2 | 2 | 371 of 121,450 | past the retry timeout | 0 |
| all at once (now in the manual) | 8 | 2 | 0 | 0 of 269,334 | 1.8 s | 0 |

Limiting a step to one new machine would also avoid the stall. It was not tried: it needs more generations, and each restarts
every node.

- The steps did not mention the moved nodes' credentials. Without them the node fails in a loop, with a clear message, and its
  machine may still log `reload complete`. The manual now copies them first and checks that every node answers.
- "Repeat until nothing moves" took eight generations. Only the first relieved the busiest machine, whose remaining node used
  0.43 cores; the others moved nodes among machines at about 0.2 to 0.3 cores, and one node went back where it came from. The manual now says when to stop.
- Nothing can move among three machines, and `nodes moved: 0` does not say why.

### Smaller findings of this pass

- The manual wrote `AGREED` where JSON has `OVERLAP_STATUS_AGREED`, so a comparison copied from it was never true.
- A node with credentials listens on every interface, so `sheaf machine` under another machine's name starts and then waits for its backups.
- `--address http://...` was reported as a failed DNS lookup, and a paused seed only as an exceeded deadline. Both now name the fix.
- `sheaf bench` undercounts the CPU, traffic and fsyncs of nodes that restart or move during a run.
- 50 to 66 rewritten forms of the example topology and of each GTFS file gave no crash. Forms with the same content gave the
  same result or an error that names the line; GTFS files with semicolons, tabs or CR alone are refused.
