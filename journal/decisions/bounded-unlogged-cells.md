# A tile shows at most 256 KiB of cells that it has not logged

## Problem

A neighbour's cells were shown at once and logged at about 180 kB/s on round trips of 30 ms, in a queue without a bound. A handover logs
256 KiB, so with more it left the strip open (K130, K150), and a watermark waited for the whole queue (K170). Two mechanisms had been added
around that: a move waited up to a minute for the queue to shrink, and a reload logged further records for 100 ms.

## Decision

A message that would take the queue beyond 256 KiB commits before it is shown, as on a sealed strip. From half of that the tile logs without
waiting for its timer. Both mechanisms are deleted, and with them `StateMachine.DelayHandover`.

## What failed

The first version committed each such message as one record. Gossip sends 500 kB at a time with the default budget, so the clients' writes
waited behind it. A tile that writes ten times a second learned a backlog of 3 MB in the simulator; the figures are its failed writes of 300.

| Link, kB/s | No bound | One record | In parts |
|---|---|---|---|
| 300 | 209 | 208 | 0 |
| 500 | 10 | 123 | 0 |
| 700 | 0 | 144 | 0 |
| 1,000 | 0 | 50 | 0 |
| 2,000 | 0 | 15 | 0 |

The parts follow the window that paces log rewrites. The second version joined each part at its commit. With a bound of 400 bytes, 12 of
2,000 seeds then broke P3(d): a view held cells of a message that it did not echo, and the neighbour agreed it. The message is now joined
whole after its last part, and no log rewrite begins in between. A seventh of the seeds keep that small bound.

That broke P4 in seed 7314705371778. A backup's log holds a committed part before the owner joins it, and a replica read showed its value. A later
write at the owner did not supersede it. Hiding parts from replica reads would have needed the message's end in the log, so a write now starts from them instead.

While a message waited for its parts, the tile dropped the later ones of that neighbour. One could be a round, whose read then waited for a timeout
(seed 9200000017313). The tile now keeps the latest, so it holds at most two messages of a neighbour.

Lowering the neighbour's credit instead was rejected by reading. It limits neither a round nor the message that is already on its way.

## Cost

A backlog now arrives no faster than the receiver logs it. Up to 500 kB/s, the 3 MB above took more than 30 s, in which the overlap was unsettled.
At 200 kB/s, a fiftieth of the default gossip budget, the sender's own traffic makes both tiles change owners, and some writes still fail.

One overlap that is saturated with batches meets the same limit. In `peerbench` at 55f0312b its writer acknowledged 377,000 writes/s, and the watcher's p99 was
above a second in all three runs; 6f7d712 acknowledged 452,000 to 515,000 and stayed below it. A profile of the neighbour has most of its work in these parts, each of which waits for the previous commit.
[saturated-overlap.md](saturated-overlap.md) removes most of that cost, and keeps the bound.

## Not fixed

The bound does not touch K58 and K92, which were listed with these bugs. One unlogged cell is enough for both: a new owner must hear from the
neighbour before it agrees a wide strip or writes an open one. `heal_on_capped_links` still failed 17 writes at seed 6.
