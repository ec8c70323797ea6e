# Mixing

A strip that 1,000 tiles of a line share has λ₂ ≈ 10⁻⁵. Averaging between neighbours needs 1.6 million rounds to
spread one write over it, and joining between neighbours needs 999 hops. Sheafstore needs 5.

## How a write spreads

| Step | Rule |
|---|---|
| Broadcast | A committed write to a strip of three or more tiles travels a 4-nomial tree rooted at its tile: ⌈log₄ n⌉ hops, and one message and one acknowledgement for each tile. A relay forwards at once, and shows the write when it has committed in its own log. A node opens its sessions along the tree when it starts. |
| Coordinates | The value stays in the coordinates of its origin. Each tile applies the composed restriction maps when it is read. |
| Dead relay | After three unanswered sends, 140 ms on a link with no measured round trip, the sender serves the relay's children itself, and asks for the tile's new owner. Until it hears from that node again it tries only once, for 20 ms. |
| Contended key | A tile relays one key from at most 8 writers in 200 ms. It sends the join of the others to a collector, a tile chosen by the key's hash, which broadcasts them as one message after 100 to 500 ms. In the simulator, 1,000 tiles that write one key at once all list every write within the 3 s that the test allows (`go test -v -run OneKeyAtOnce ./internal/testing/sim/purge -tile-count 1000`). |
| Repair | A sender that bypasses a relay, or has no gossip budget left, also pushes the write over its own overlaps. Anything else, such as the subtree of a relay that acknowledged and then died, is found by the next read or watch round, or by the digest comparison that an overlap starts 400 ms after a broadcast. It then moves one tile for each hop and commit. |

Shortcuts need the nodes of a strip to reach each other. Where only neighbours can, pass `--disable-shortcuts`:
otherwise each write tries every tile of the strip.

## Results

Each run has one strip over all tiles, with a random offset, and sometimes a reversal, on every overlap. It fails if
any tile shows a wrong value. Latency runs from a write's scheduled send until the last live tile has it.

### Simulator

`sheaf-experiment mixing`: 1,000 tiles, each on its own node and machine, and 20 writes a second. A datagram takes 0.4 to
1.2 ms and an fsync 0.5 to 1.5 ms. CPU time is not modelled. The figures are for `--seed 1` at commit fcd5975.

| Scenario | Measures | Target | Corridor | Ring |
|---|---|---|---|---|
| `healthy` | hops | 12 | 5 | 5 |
| `healthy` | p99 latency | 50 ms | 13.1 ms | 12.9 ms |
| `isolated` | messages per tile, for writes 2.5 s apart | 3 | **8.92, missed** | **8.92, missed** |
| `sustained` | the same at 20 writes a second | 3 | **4.11, missed** | **4.12, missed** |
| `dead-relays` | maximum latency with 5% of the nodes killed | 1 s | 427 ms | 364 ms |
| `no-shortcuts` | latency of one write when only neighbours and backups are reachable | converges | 4.0 s | 2.0 s |
| `neighbours-only` | maximum latency with `--disable-shortcuts` | baseline | 3.4 s | 1.8 s |
| `conflicts` | 200 partitioned tiles write one key: time from the heal until every tile lists all 200 | converges | 4.2 s | 2.4 s |
| `conflicts` | time in which one further write leaves one value everywhere, polled every 10 ms | clears | 20 ms | 20 ms |

Message counts are net of an idle line's heartbeats and digest comparisons. Nobody watches in these runs;
[a watch adds its rounds](#cost-in-a-watched-city). The commit on each tile alone puts the target of 3 out of reach:

| Messages per tile | `isolated` | `sustained` |
|---|---|---|
| Broadcast and acknowledgement | 2.00 | 2.00 |
| Digest comparison after 400 ms | 1.92 | 0.25 |
| Commit, and the later appends to both backups | 5.00 | 1.87 |

`dead-relays` times the tiles whose node and at least one backup survive. **A tile with no backup in reach shows no new write
of a wide strip,** since it cannot commit. The median is 150 ms.

![Distribution of the latency on the corridor, seed 1](mixing-latency.svg)

The steps of `dead-relays` are bypasses in a row, of 20 ms or 140 ms each.

### Processes

`sheaf-experiment mixing --processes` at commit d250a01, when a tile showed a write after a local fsync instead of a commit, on loopback on a 32-core AMD EPYC virtual machine with one virtio disk. Every hop
crosses processes. A watch on every tile reports the arrival, so a latency also includes that watch's agreement round.
Each range is over three runs, of both shapes unless the row names one. The machine was otherwise idle for the two
`healthy` rows of 1,000 nodes, and had a load average of about 60 to 90 for the other latencies.

| Flags | Scenario | Result | Target |
|---|---|---|---|
| `--nodes 48 --writes 100` | `healthy` | 5 hops, p50 13 to 21 ms, p99 24 to 44 ms | met |
| | `dead-relays` (2 of 48 nodes) | maximum 264 to 396 ms | met |
| 1,000 nodes, `--writes 50 --rate 5` | `healthy` | 5 hops, p50 73 to 84 ms, p99 91 to 126 ms | **missed** |
| | the same with `--data-dir /dev/shm` | p50 17 ms, p99 24 to 54 ms | met in five runs of six |
| | `dead-relays`, corridor | maximum 557 to 840 ms | met |
| | `neighbours-only`, corridor | maximum 1.0 to 1.5 s | baseline |
| `--tiles 48`, corridor | `isolated`, `sustained` | 1.96 to 1.98 gossip datagrams per tile | met |
| `--tiles 200`, corridor | `no-shortcuts` | 195 to 242 ms | met |
| | `conflicts` | equal 1.0 to 1.1 s after the heal; cleared in 100 to 117 ms, polling included | met |

**1,000 processes on one disk cannot meet 50 ms.** A tile shows a write only after an fsync, and 1,000 simultaneous
fsyncs alone take this disk a median of 49 to 66 ms and a p99 of 59 to 75 ms:
`go test ./internal/testing/experiment/mixing -run '^$' -bench DiskFloor -benchtime 50x`. The p99 of 50 writes is their maximum.

In `conflicts`, a tile still reaches the nodes that it replicates with. On processes some writes therefore saw and
superseded others, and 165 to 197 of the 200 stayed concurrent.

### Cost in a watched city

`sheaf-experiment mixing cost --tiles 500` simulates a city of 500 tiles, four on a machine, with a watcher on every overlap. It
counts what one write adds to the idle city, and checks that every overlap of the strip agrees on it.

| Strip | Tiles | Overlaps | Datagrams | Minimum | fsyncs | Minimum | p99 until agreed on every overlap |
|---|---|---|---|---|---|---|---|
| junction, 600 writes a second | 5.5 | 9.6 | 32.6 | 30.3 | 11.5 | 11.1 | 11.2 ms |
| line, 20 writes a second | 66.9 | 66.2 | 363 | 266 | 149 | 134 | 13.1 ms |

The minimum is a round on each overlap and a commit on each tile. It leaves out the broadcast, which is most of the
difference. Between the tiles of a
watched overlap, the acknowledgement and often the broadcast travel in the datagrams of the round, under the agreement budget.

## Rounds against λ₂

`sheaf-experiment mixing rounds` spreads one write from tile 0. The joins and the broadcast are the production nodes in a
simulator where a datagram takes one round and nothing else takes time. A tile takes two more rounds to commit a write before it
shows it, at each hop of the joins and once for the broadcast. Diffusion iterates x ← x − Lx/(d + 1), for
the largest degree d, until every tile is within 1% of the mean. That mean is 1/n of the written value, so diffusion
is only a baseline: it averages the write away.

![Rounds against λ₂](mixing-rounds.svg)

| Shape | Tiles | λ₂ | Diffusion | Neighbour joins | λ₂ with shortcuts | Diffusion with shortcuts | Broadcast |
|---|---|---|---|---|---|---|---|
| corridor | 16 | 0.0384 | 411 | 45 | 5.97 | 6 | 4 |
| corridor | 64 | 0.00241 | 6595 | 189 | 6.11 | 12 | 5 |
| corridor | 250 | 0.000158 | 100654 | 747 | 8 | 14 | 6 |
| corridor | 1000 | 9.87e-06 | 1610494 | 2997 | 8 | 20 | 7 |
| ring | 16 | 0.152 | 102 | 24 | 5.97 | 6 | 4 |
| ring | 64 | 0.00963 | 1648 | 96 | 6.11 | 12 | 5 |
| ring | 250 | 0.000632 | 25163 | 375 | 8 | 14 | 6 |
| ring | 1000 | 3.95e-05 | 402623 | 1500 | 8 | 20 | 7 |
| both | n | | 15.9/λ₂ | 3π/√λ₂ | | | ⌈log₄ n⌉ + 2 |

## Flags

| Flag | Default | Sets |
|---|---|---|
| `--scenarios`, `--shapes` | all | what runs. Each pair gets a new cluster |
| `--tiles` | 1000 | the length of the line; for `rounds`, a list of lengths |
| `--processes` | off | node processes, with `GOMAXPROCS=1`, instead of the simulator. `--data-dir` selects their disk |
| `--nodes` | one for each tile | packs the tiles into at least 48 nodes, so that no overlap or shortcut stays within one. `no-shortcuts` and `conflicts` do not allow it |
| `--tiles-per-machine` | | puts consecutive tiles in one failure domain |
| `--writes`, `--rate` | 200, 20 | the writes of a scenario, and how many a second |
| `--seed` | 1 | the offsets, the writes, the dead nodes and the simulator |
| `--plot` | | an SVG file for the latencies or the rounds |
