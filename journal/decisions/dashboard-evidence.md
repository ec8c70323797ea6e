# One rule for "agreed" on the dashboard

The page showed overlaps as agreed when they were not, in six ways. They had three causes.

| cause | symptoms |
|---|---|
| The map, the tooltip and the overlap panel each kept their own copy of the status | a tooltip stayed "agreed" through a cut; the panel said "agreed" above two unsettled sides |
| Age was counted from the response, and a passive wave reused agreements for 1 s and itself for 750 ms | a response that took 8.5 s counted as new; the first survey after a cut missed about 100 of the cut overlaps |
| The only sign of life was the survey, every 10 s on the city | green for 14 s after a freeze; another cluster at the same address went unnoticed |

`web/src/evidence.ts` now holds the rule, and everything is rendered from its result. An agreement is dated by its request and a
failure by its response, so responses that overlap in time can only err towards unsettled.

## Finding a frozen node within 3 s

| option | result |
|---|---|
| Survey every second | 0.85 of a core on the packed city, and 2 MB a second (dashboard.md). Not built |
| Call `GetNodeStatus` on the page's node every second | covers one node only. Not built |
| A wave that starts no round (`nodes_only`), every second | chosen. It covers every node, and its response lists only those that need attention |

The probe pays the per-node term of a survey (about 2 ms of CPU for each node, from dashboard.md) and not the per-overlap term. Its own
cost was not measured. It also checks the backups, so most cuts change it, and a changed probe brings the next survey forward. It omits
the survey's second attempt at silent nodes, which would double its duration to more than a second.

## A wave is never older than its request

A caller now joins the next passive wave instead of the last one, and a passive wave runs a round on every overlap. The interval was
already sized for an idle cluster, where nothing could be reused. The alternative, subtracting 1.75 s in the page, would have left
0.75 s of the 2.5 s limit, and the cut overlaps of the first survey green.

## Telling clusters apart

The cluster ID and the generation are not enough: every `sheaf dev` is "dev", generation 1. Each status carries a digest of the nodes
and tiles. A node does not know the other nodes' overlaps, so the page compares those itself.

The browser tests run on a fake clock against a scripted cluster, so the 3 s limit is asserted exactly on a busy machine.

## Owners

With failover, a silent node no longer implies that its overlaps are unsettled, so the rule looks at tiles: a probe that finds a tile
without an owner counts as a failure of its overlaps. A change of owner does not, or every handover would show as unsettled until the
next survey. It brings that survey forward instead.

On the packed city and a machine with a load average near 70, three of eight surveys with the default round timeout of 200 ms reported
753 to 5,244 healthy overlaps as unsettled, and none of eight with 1 s did. The page now scales that timeout with the overlaps per node.
The throughput chart dipped after a kill, because it took a rise of `incarnation` for a restart; that is now the node's highest epoch.
