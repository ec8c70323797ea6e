# Mixing on long strips

Figures are from `sheaf bench mixing` on a 1,000-tile corridor in the simulator, which is deterministic, unless they
say otherwise. journal/measurements/mixing.md has the present ones.

## The problem

`sheaf bench mixing rounds` gives the size of it. Diffusion takes 15.9/λ₂ rounds, 1,610,494 on the corridor, which is
3·ln(200)/λ₂ as the slowest mode predicts. Joins do not wait for the slowest mode, only for the farthest tile: 999
rounds, or π/√λ₂, and up to 1.8 s with an fsync at every hop.

## Which shortcuts

| Option | Hops | Cost |
|---|---|---|
| Links at distances 4^k, with a breadth-first tree for each origin (the starting design; not built) | diameter 10, degree 10 | every node needs the strip's graph, and a tree for each origin |
| 4-nomial tree on ranks relative to the origin (chosen) | 5 | a tile computes its children, at most 15, from three integers |

The 4-nomial tree needs no graph in memory and halves the hops. Its edges raise λ₂ from 9.87·10⁻⁶ to 8, so even
diffusion over them would take 20 rounds, but it would use every edge in each round.

## An isolated write cost 4.09 messages per tile

The broadcast is 2.00: a message and its acknowledgement. Each overlap then compared digests 2 s after a broadcast
cell entered its backlog, for 2.09 more. At 20 writes a second one comparison serves 40 writes, so the sustained
figure, 2.09 in total, hid this.

My first measurement hid it too. One write in a 20 s window showed only 0.38 for the overlaps, because the early
comparison restarted the probe timer, and so mostly replaced one that I had subtracted as idle traffic. The cost is
highest for writes slightly more than 2 s apart, so `isolated` now sends four, 2.5 s apart. The same first run showed
2.00 messages of replication that did not exist: 10 s is not a multiple of the 300 ms heartbeat, and all simulated
nodes start together. The count now leaves out heartbeats.

| Option | Messages per tile |
|---|---|
| Compare after 2 s | 4.09, measured |
| Compare after half a probe interval | about 3, calculated: no margin, and more wherever a tile has more than two overlaps |
| No acknowledgement from leaves | about 3.3, calculated, and a loss on the last hop would wait for the comparison |
| Leave it to the regular probe (chosen) | 2.00, measured; 2.02 sustained |

The follower used to probe whenever its timer found a backlog. It now does so only if the coordinator's probe is
overdue, since a backlog of broadcast cells is normal for up to one interval.

The price is slower repair of what the broadcast misses without noticing, when nobody reads or watches: up to 10 s
instead of 2.5 s. `no-shortcuts` shows it, 2.5 s before and 4.4 s after. There the origin does notice, and pushes the
write over its overlaps, but its neighbours already have it from the broadcast. They see no change and pass nothing on
until their next probe. A flag on each cell of an exchange could fix that; I did not change the wire format for a
network in which `--disable-shortcuts` is the right setting.

## Four tiles on a machine cost 5.00 messages per tile

The coordinator of an overlap within one machine commits what it learns to its backups, so that the loss of the
machine cannot undo an agreed version. Three of four tiles did that for every write: 5.00 messages per tile isolated,
and 3.58 sustained.

Part of that was my count. To avoid the heartbeats' phases I had left them out and counted every append with records.
But the second backup gets its records in a heartbeat, and an append to the first postpones one. With all messages
counted, in windows of 90 s that every period divides, the same code costs 2.37 and 3.24. So only the sustained figure
was a miss.

| Option | Messages per tile, isolated and sustained | Verdict |
|---|---|---|
| Commit, then join (before) | 2.37 and 3.24 | p99 12.9 ms |
| One coordinator commits for the whole machine | not built | after a wipe each overlap would depend on a third node |
| Fetch from the origins after a restart | not built | one dead tile in 1,000 would block agreement |
| Commit only when a read needs it | not built | the first read could wait for a whole strip, and probes would need versionless messages |
| Join after the local fsync, hold the overlap, and send the record with the next heartbeat (chosen) | 1.98 and 2.01 | p99 10.8 ms |

Only a version needs the backup, not the join. A held overlap sends nothing and accepts no version, for 300 ms at most
while a backup answers, and anything that it has to send commits the record at once. An overlap with a reader still
commits first, because a steady stream of cells would otherwise hold it for ever. Without the hold, 20 of the first
5,045 seeds of the randomized simulation fail on P3(c).

The price: if a whole machine is cut off within those 300 ms, its unwatched inner overlaps read unsettled until a
backup is reachable again. Before, that window was one commit.

The hold also fixed a failure that had gone unnoticed, because `dead-relays` had only run with one tile on a machine.
With four, it did not converge: a coordinator that had lost both backups refused every cell of the strip for as long as
they were down. It now defers up to 1 MiB of them, and only its overlaps within the machine are unsettled. The maximum
is 1.19 s over three seeds, above the 1 s target. My explanation, not traced: a cell that is committed before it is joined, in the
second before the node knows that its backups are gone, waits for the commit timeout.

I also tried the hold on watched overlaps, with an immediate commit, so that the tile's other overlaps need not wait
for the backup. A junction write was then agreed on an overlap 0.6 ms sooner at the median and 0.4 ms at p99, for 0.35
more datagrams. Busy machines are short of CPU time for datagrams, so I dropped it.

## A junction write cost 41 datagrams and 15 fsyncs

The city sends 2,400 writes a second to strips of 3 to 8 tiles. `sheaf bench mixing cost` showed that they caused
about 98,000 datagrams and 35,000 fsyncs a second, over a fifth of what the city measured on 500 machines
(reference-layout.md). I expected the acknowledgements to be the waste. It was duplicates: the broadcast and each
overlap's round deliver the same cell within one fsync, the intake compared only with what it had joined, and so it
wrote the cell, or committed it to the backups, once more for each.

Each row adds one change; `--tiles 300`, where a junction has 5.6 tiles and 9.7 overlaps.

| Change | Datagrams | fsyncs | p99 until agreed on every overlap |
|---|---|---|---|
| before | 40.7 | 14.7 | 13.6 ms |
| a message waits for a cell that is already on its way to the disk | 34.4 | 8.9 | 10.9 ms |
| the broadcast and its acknowledgement share the datagrams of rounds | 29.5 | 8.9 | 10.9 ms |
| a broadcast that arrives second is joined first, so the cell is not pushed over every overlap | 29.0 | 8.9 | 10.7 ms |
| minimum | 25.5 | 8.6 | |

The second change needs no timer and no new message. The receiver acknowledges when its fsync ends, which is when its
round or reply leaves, and in the same traffic class. The sender must allow for that. With fsyncs of 2 to 15 ms, up to
4 ms for a datagram and up to 4 ms before each flush, a write cost:

| Acknowledgement | Datagrams |
|---|---|
| at once, in its own datagram | 32.5 |
| after the fsync, with the ordinary timeout | 32.1 |
| the same with 10 ms more | 29.8 |
| the same with twice the timeout, and at least 10 ms more (chosen) | 29.5 |

What remains is a broadcast to each neighbour that does the watching, and both messages between tiles that share no
overlap. The latter is most of a line's tree, but lines take only 20 writes a second. A tree along the overlaps, or
one hop to all of a junction, would save a little more. Nodes of the previous release would compute other children, so
I tried neither.

## A tile that was cut off pinged its whole strip forever

A broadcast timeout counted towards the link's verdict that a peer is silent, and a silent peer is pinged twice a
second outside the budgets. A tile without shortcuts bypasses every member in turn. On 64 tiles, one write left 1,220
pings in every later 10 s. A silent relay was also skipped until a ping got through, so the first write after its return
took 1.8 s to reach it.

The broadcaster now keeps its own record of bypassed nodes, and sends nothing between writes.

| Treatment of a suspected relay | Pings in 10 s | Clearing 200 conflicts after a heal |
|---|---|---|
| Skip it, and ping (before) | 1,220 | 20 ms |
| Send one copy and bypass it at the same time | 0 | 2,430 ms |
| Send one copy, and bypass it after one timeout (chosen) | 0 | 20 ms |

I expected the second to be the best, since it never waits. But after a partition the origin suspects everyone, so it
sent the 3.4 kB cell to every member itself, ran out of budget, and left the rest to the overlaps. The chosen rule costs
20 ms for each known dead relay on a path. The maximum with 5% dead went from 292 ms to 312 ms.

## Processes

The first runs did not show the p99 of 50 ms reliably. Every one shared a 32-core machine with other jobs.

| Nodes | Writes a second | Load average before the run | Runs | p50 | p99 |
|---|---|---|---|---|---|
| 48 | 10 | 65 to 81 | 6 | 24 to 47 ms | 61 to 142 ms |
| 48, `--data-dir /dev/shm` | 10 | 56 to 80 | 3 | 25 to 56 ms | 183 to 316 ms |
| 48 | 10 | 16 to 23 | 6 | 13 to 15 ms | 22 to 37 ms, and once 72 ms |
| 48 | 20 | 17 to 38 | 6 | 16 to 24 ms | 33 to 39 ms in three, 59 to 112 ms in three |
| 1,000 | 5 | 48 | 1 | 97 ms | 341 ms |
| 1,000 | 10 | 42 | 2 | 280 and 525 ms | 481 and 930 ms |

With 48 nodes the figures follow the load, and an idle machine meets the target. With 1,000 there were two causes.

**The disk.** A write needs one fsync in each process, since a tile shows only what is durable. At the 26,000 a second
that the disk sustains, that is 38 ms. A burst is slower: 1,000 threads that each wrote 100 bytes with `O_DSYNC` took
a median of 57 and 60 ms in two runs, and 51 to 56 ms with `O_DIRECT`. The disk has one queue. `BenchmarkDiskFloor`
keeps that measurement. The nodes made 1,002 appends for each write, so nothing is left to remove, and the target is
below the floor of this machine. Showing a cell before its fsync would meet it, but a tile could then lose in a restart
what it had shown.

**Handshakes.** A profile of the first writes had 24% of the CPU time in key exchanges, and the metrics showed 144
new sessions for each of 50 writes. A given shortcut near the root serves one write in hundreds, so nearly every write
waited for several handshakes in series. A node now opens its at most 30 shortcuts of each strip when it starts. Three
alternating runs of 30 writes with `--data-dir /dev/shm`, on a busy machine:

| Sessions | p50 | p99 |
|---|---|---|
| opened by the first broadcast | 36 to 40 ms | 77 to 106 ms |
| opened at the start | 17 to 23 ms | 39 to 43 ms |

On the disk the fsyncs hide that gain: the median was 105 ms with and without, in one run each. Retransmissions, my
other suspect, are under 10% of the broadcast's datagrams.

On commit d250a01 and an idle machine, the p99 is 91 to 126 ms on the disk, whose floor in the same runs had a p99 of
59 to 75 ms, and 24 to 54 ms in memory. In memory, the corridor's maximum was the higher in each of three pairs of runs;
I did not find out why.

With 5% of 1,000 processes dead, the maximum is now 557 to 840 ms on a busy machine, where one earlier run had 404 ms.
I did not compare the two commits side by side. The longer timeout of a delayed acknowledgement may be part of it,
since it also delays the bypass of a dead neighbour.

## Commits made a write cost 4 to 9 messages per tile

With a log for each tile, every tile commits each broadcast. At 64 tiles:

| Messages per tile and write | Isolated | Sustained |
|---|---|---|
| Commit at once, compare digests after 400 ms, send late appends after 800 ms | 8.93 | 4.08 |
| An unread tile appends in place of its next heartbeat, late appends replace heartbeats too, and the regular probe compares | 1.93 | 2.00 |

A watched tile takes 1.97 for the broadcast and 1.69 for its commit, and the watch's own exchanges 1.55 more.

The delay of up to 400 ms must not show. A tile's first read therefore waits for that commit, and a write supersedes the deferred cells, whose record precedes its own.
Otherwise a train that is handed over 100 ms after the last write would cause a conflict.

Two things failed. Sending the second backup's records with *every* heartbeat raised a junction's fsyncs by over 10%, so they take only the last one before they are due. And without
the comparison, purged cells stayed in the backlogs until the probe, so those and contended cells keep it.

## A missed broadcast waited for the probe

Without the comparison after 400 ms, a tile that a broadcast had missed lacked the write for up to 10 s. One of 15,000 seeds showed it (7608611466 at 1142ee8).

| Option | Verdict |
|---|---|
| The sender repeats a notice to the member that it has bypassed (40e2912) | It needs the link that has just failed, and does not cover a relay that fails after its acknowledgement |
| A relay acknowledges only after its subtree (not built) | It covers that relay, but not the root, a cut link or a lost commit |
| One digest on each overlap after each write (not built) | 3 messages per tile, calculated |
| After a failure, a notice on the overlaps' spanning tree makes every tile compare for 2 s (chosen) | A healthy line pays nothing |

A bypass, an exhausted budget, a refused or aborted record, a new owner and an election that finds no quorum each start a notice.

| Time until every tile that is read has the write | 64 tiles | 1,000 tiles |
|---|---|---|
| The link to the first relay stays cut | 160 ms | 160 ms |
| That relay acknowledges and dies | 156 ms, or 442 ms if its tile gets no new owner | 600 ms, most of it hop by hop through its 255 descendants |
| No shortcut works | 289 ms | 1.7 s |

The first version delayed a notice that followed another within 250 ms. That added an interval at each hop, and the notices of a cluster's start still travelled during the measurement. It is now dropped.

A notice crosses neither a partition nor a tile without an owner; it is repeated until they end. If one separates a bypassed member from the sender, but not from a neighbour that has the write,
the member gets the write with the heal, a read or the probe.

An election now ends before a broadcast's third attempt, so the next write could begin before the sender had bypassed a dead relay, and made three attempts too. A node is now suspected from its
first unanswered attempt, for the deliveries that begin afterwards. The second write behind two dead relays takes 47 ms instead of 109.

## A hop between neighbours took three rounds

An exchange may carry a third tile's cell only after its sender has committed it, and the last tile must commit it before it shows it, or a write at a successor could fail to supersede it.
One round for each hop *and no commit* is therefore impossible on a sealed strip. But the commits need not follow each other. Without shortcuts, a tile now passes the cell on at once as a hint, which its
receiver treats like a broadcast. The corridor takes 63 rounds and one commit instead of 189, and the p50 of `neighbours-only` fell from 145 to 38 ms; it was 75 ms with one fsync for each hop.
