# Agreed versions keep each writer's order (P3(d), K178)

## Problem

A tile occupied the next block, got the acknowledgement and freed the previous one. On a strip of three tiles, an agreed read
showed both free: 15 of 37,082 reads at 2% loss. A request of 3,000 writes was read in part without any loss. Agreement proved
only that two tiles held the same cells, and a third tile's writes reach them by broadcasts and by several overlaps, in any order.

Neither checker compared a third tile's writes with each other. With the rule added, seeds 16, 76 and 83 of the simulator failed
at once, and `sheaf verify --faults loss --duration 15s` found 112 violations in 6f7d712.

A strip of two tiles was already right: an agreed version includes a view of each tile, and a tile's view has all its own writes.
It therefore pays nothing.

## Options

| Design | Why not |
|---|---|
| Timestamps as sequences | Needs no new state. But a tile's timestamps would have to rise across keys, so one write from a clock that is far ahead would lift all later ones, win every conflict and stop the purges. |
| A checksum of each writer's entries, in a hidden cell | A check of the content alone, which no path can forget. But floors remove entries at different times on different tiles, so the sum needs a base that moves with the watermark, and a scan for each move and writer. |
| Each write names its predecessor | An overwrite loses the pointer: after a1(x), a2(y), a3(y), nothing shows that a1 is missing. |
| Withhold everything until it is provably whole | The strongest: no tile ever has a gap, not even after an abandonment. But a partial exchange would have to be staged, logged atomically at any size, and covered by the digests and the search. Two new owners would each stage the other's cells and never match. Gossip by largest residual, and the merge of contended keys, show parts by design. |
| Show everything, and unsettle on a gap | Safe and simple. But one lost broadcast before a writer is cut off unsettles every overlap of the strip, with their borders. |
| **Both (chosen)** | Two sequences for each writer decide whether a view gets a version. Withholding broadcasts is only an optimization on top, and may drop what it holds. |

These were compared by argument; only the last was built. `internal/core/order/doc.go` has the invariant and the six rules.

## Cost

Simulated, so the figures do not depend on the host, except CPU. City load: `BenchmarkWriteCost` in `experiment/citysim`.

| | 6f7d712 | With P3(d) |
|---|---|---|
| Bytes for each write, sparse; dense | 896; 431 | 903; 439 |
| Packets for each write | 4.91; 1.37 | 4.90; 1.38 |
| Write to agreed on a junction, p99, ms | 12.9; 64.8 | 12.8; 64.4 |
| CPU seconds of the dense run, three runs on a busy host | 16.1 to 16.4 | 16.7 to 18.2 (16.8 to 17.3 with the marks off) |

Junctions as in `busy_junction_test.go`, for 10 s, with the marks off and on. Every tile writes, and every overlap is read on both sides.

| Load | Agreed reads | Read p50, p99 in ms | Trains on no block |
|---|---|---|---|
| 3 tiles, no loss | 100%; 100% | 20, 29; 20, 29 | 0; 0 |
| 3 tiles, 2% loss | 99.9%; 100% | 22, 50; 22, 55 | 4; 0 |
| 8 tiles, no loss | 100%; 100% | 22, 33; 21, 34 | 0; 0 |
| 8 tiles, 2% loss, six runs of 8 s | 99.75%; 99.85% | 25, 54 to 100; 25, 54 to 86 | 1,126; 0 |
| 8 tiles, 15% loss | 48%; 59% | 100, 100; 79, 100 | 369; 0 |
| One writer, requests of 3,000, 2% loss | 100%; 100% | 4, 32; 4, 24 | 10; 0 |

In the six runs no gap arose at all. The worst of them agreed 98.7% with the marks off and 99.2% with them on.

On a line of 1,000 tiles with round trips of 1.6 ms, 200 of which had written, the finalization left the overlaps unsettled for 1 s.
The simulator's heap grew by 360 kB for each tile, its three logs included. At 2% loss, 3,000 of 3,000 reads were then agreed.

## What went wrong

- **Marks were a prefix that the log's compressor did not know,** so it left each marked record whole. Together with marks that
  were echoed back, the traffic of a small city rose by 6.5%. Both are fixed.
- **A strip of two tiles that became wide** waited for its absent first member, although the second held all of its writes. Hence rule 6. That needs a whole view in the owner epoch that ends, so an owner which had just restarted still waited (K239, seed 5274798890262). A sealed strip now [logs that proof](../bugs/agreement/k239-successor-lacks-proof-of-border.md).
- **Two sides with a gap answered each other's rounds in a loop.** A gap now permits one round for each new read.
- **Hints opened gaps.** A relay made them from an exchange, so they proved nothing, and its failure left healthy overlaps
  unsettled. The writer now makes the hint. Forwarding it only if its cells were new cost three rounds for each hop, because a watch's round overtakes it, so it has a serial.
- **A deposed owner's last broadcast had no marks,** because the flush looked the tile up again. This was a wrong answer, in 1 of 15,000 seeds.
- **A wrong guess:** several seeds failed P8 while a tile waited for a replica, and I blamed the harness. The overlap that
  failed was between two other tiles, which held writes from before the finalization.
- **The checker took the order of acknowledgements for that of commits,** which a paused owner breaks.
- **A test of gossip storms began to fail.** With 32 seeds it also failed once without the marks. The cause was a catch-up: after a
  stall, its 15 kB over the lag limit left in one append, in front of the commits. Spreading them took that second's p99 from 3.15 times the steady one to 1.28.

## What remains

- **Writes without a sequence** (K206) are now [proved before P3(d) begins](proofs-before-finalization.md).
- **A new owner's first cells, and partial messages** (K207) now [wait for their proof](staged-cells.md), within a bound.
- **The probe of P8 first excused both.** That hid the bugs, so it now excuses neither. Its clause for a tile that truly holds a part
  of a request was true in none of 20,000 seeds.
- **Random seeds fail on K206 and K207.** The 20,000 seeds
  of the last run had no violation of P3(d) and five failures: three of K206 (6600031665, 6600061422, 6600070505), one with an open gap and no finalization,
  probably K207 (6600022358), and one in which the cluster state lacked replicas (6600012053).
- **Lost writes.** `--abandon-writes`, `accept-data-loss` and `--recreate-lost-logs` end a gap with what remains. A part that a
  tile has shown cannot be taken back (P1, P4), and the alternative is an overlap that never agrees again.
