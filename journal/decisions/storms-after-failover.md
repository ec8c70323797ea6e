# Storms after the move to replication by tile

## Problem

Ported to tiles that fail over, the storm tests showed four regressions. All figures are single runs of the
simulator at 24 tiles, seed 1.

| Symptom | Cause | Change | Effect |
|---|---|---|---|
| On capped links the p99 of a second was 12 to 82 ms with no partition at all, against 12 to 24 before | A snapshot now holds learned cells too, and its 6 KB steps followed each other without a pause in the commit class | Steps of 2 KB wait for 1 KB of other records, or for 50 ms | 14 to 41 ms, mostly near 20; after a heal 1.87 times steady became 1.15 |
| Complaints took up to 8% of the bytes in such seconds | A round that waits in a queue caused complaints, which have the highest class | The owner's node must be quiet for a sixth of the failure timeout | Little: 1.92 times became 1.87 |
| The default's energy integral was 0.57 of `uniform`'s, against 0.31 | Catch-up could take 90% of a binding gossip budget, and took a third; a failed-over tile keeps writing, so there is more to catch up | Paced catch-up gets 25% while overlaps wait | 0.38 |
| No congestion window after a pause of 2 s | The paused neighbour's late reply verified an old snapshot, which ended the repair at once | Such a reply ends no repair | The window applies |

## What failed

I blamed the complaints first, since they rose with the p99. Switching features off found the cause: without snapshots the
peak was 1.16 times steady, and with cold backups the p99 reached 118 ms.

Pausing every snapshot made that of an idle tile too slow to end between two outages. A log with no other record for 1 s
therefore takes 6 KB steps without a pause.

Ignoring every echo of a snapshot from before the repair kept 30 overlaps behind a one-way cut in repair. Their unanswered
flights held the window at its minimum rate, and starved a reachable overlap. Only the first echo is ignored now.

## Not solved

A machine that takes over tiles can exceed a cap of twice its earlier traffic. At 200 tiles on capped links the last overlap
was agreed 6.1 s after the heal, against 1.5 s without failover.

A write to a wide strip costs 4.1 messages per tile, or 8.9 in isolation, against 2.0, because each tile commits it and compares
digests after 400 ms. Sending the late appends in place of heartbeats might save three of the 8.9; I did not try it.

## Capped links since then

At 48 tiles, seeds 1 to 8 meet every target: traffic is at most 1.30 times steady, the p99 acknowledgement 1.41 times, and the last overlap is agreed after 823 ms. Only seeds 4 and 6 leave overlaps unsettled at the heal.
