# Showing a wide strip's cells before their commit

## Problem

A tile commits each cell of a wide strip before it shows it, so a round takes up to three round trips. At a round trip of 40 to 90 ms, a watch of a busy wide strip never agrees.

## What was built, and is not adopted

The log marked a strip as open towards each neighbour separately. A cell from such a neighbour was shown at once, and a snapshot for another neighbour waited for its commit.
A broadcast still waited for its commit, and a successor synchronized with each open neighbour before it wrote.

| A wide strip is opened | Slow network: six watches of 10 s | Cost |
|---|---|---|
| On each overlap with readers | 137 to 145 agreed events each; five have 1 to 3 unsettled ones while the strip opens | 3% more packets and 4 to 5% more bytes for each write of the city load. A watched junction exceeds its test's limits. |
| After two consecutive commits of over 15 ms | 142 to 151 agreed events each, and no other | None on a fast network, which opens nothing |

## Why not

A successor may lack a cell that its predecessor has shown, and agrees with its *other* neighbours meanwhile. A client then sees a third tile's value, and afterwards an
`AGREED` version with the older one. P3 permits that, but the simulator and `sheaf verify` both forbid it, and one of 2,500 seeds showed it.
Withholding that agreement would instead make one overlap depend on a third tile, against P8.

Opening would not restore one round for each hop without shortcuts either, since a forwarded cell still waits for a commit at every tile.

The rejected implementation is [open-wide-strips.diff](prototypes/open-wide-strips.diff), which applies to commit d43d35f.
