# 4,096 restarts instead of 32 (K160, K174, K175)

## Problem

A log's header listed its last 32 restarts. Nothing shows whether such a list descends from a log that precedes it, so each rule for that case broke another: an old copy was refused (K160),
a discarded log won through an emptied voter (K174), and a running replica was ignored (K175).

The cluster state's 32 gaps had the same flaw, which a new scenario found. A node without replicas returned on a copy with 40 later gaps, and all nine nodes installed its delta on top of the restored state.

## Decision

After the finalization both lists hold 4,096 entries, and a log that precedes them all is refused without any assumption. The rules for a list of exactly 32 without its root remain, for the previous release's lists.
A handshake still carries 32 gaps, since it must fit in a datagram.

| Option | Result |
|---|---|
| No limit | A restart loop would add 14 bytes to every header every few seconds, for ever (P11). |
| A hash chain or a filter | Each restart is an independent random choice that a later log must be able to confirm, so the size stays linear. A false match would lose writes. |
| Thin out old entries | A copy can be from any restart. |

## Cost

About 14 bytes in each header and 10 in each state delta for every restart of the whole cluster, at most 60 kB and 50 kB. From about 70 restarts an election's answer needs fragments; a scenario runs 150.
Comparing two lists was quadratic, and is now a binary search for each entry. A simulation of 4,200 restarts did not end within 5 minutes, so the limit itself has only a unit test.
The three bugs remain for the restarts before the finalization.
