# Biases come from paired readings and a fit with most tiles held at zero

## Problem

A tile that read 25 m too much left the energy at 0, because the residual measures only the lag of replication. With one reading for
each tile, a cell has a spread. The task was to turn spreads into the name of a tile, within 1 m at 0.5 m of noise.

## What to compare

| Option | Result |
|---|---|
| Scan the cells at the time of the call | Not built. A train's key is deleted seconds after its handover, so the scan sees almost nothing. Until then, the tile that has stopped reporting differs from the other by speed times silence. |
| Sample the spread at every change | Not built. With reports at t and t + ε in each period T, the mean is off by speed times (T/2 - ε): 2.5 m at 20 m/s and 4 Hz. |
| Pair only readings less than 1 s apart | Not built. Two `sheaf put` commands, or a signal that each side reports once a minute, would never be compared. |
| Pair each reading once, with the other tile's nearest | Chosen. `TestMovingTrainShowsOnlyTheBias` gets exactly the bias in either order of arrival. The mean skew is reported. |

Times are those of arrival at the sampling node. The earlier reading of a cell's first pair has no state yet, and is timed by its timestamp. The first
version trusted that: with the neighbour's clock an hour ahead, the skew looked like 0 and a wrong pair was never replaced. A timestamp
in the future now makes that pair replaceable. A slow clock costs that pair on one side, and the side with more pairs counts.

The pairs are not logged, since both tiles have them. They are sums in about 30 buckets whose width grows with age. A ring of the last
pairs would allow medians, but covers only seconds of a busy overlap. A cluster without such fields pays one test of a flag for each changed cell.

## What to fit

Plain least squares on the sheaf Laplacian gives `unconstrained_bias` and the class in H¹, and equals a dense SVD to 1e-5. It cannot name
a tile. Along a corridor its error is a random walk, about 10 m after 1,000 overlaps with five pairs each (computed), and one wrong map gives biases to all tiles around it.
The second step therefore groups the tiles that agree, holds the majority at 0, and fits the rest. An L1 fit with a penalty on the biases would
do this in one step, but needs tens of solves and a penalty to tune; it was not built.

Scales of -1 make the Laplacian that of a signed graph, which is solved on its double cover. A loop that reverses sign leaves no gauge freedom.

Two mistakes that tests and a trial found:

- Merging the edges between two groups hid that a tile's overlaps contradicted each other (+25 m and -9 m), and named it with their mean.
- The noise was taken from the loops' misclosure. One wrong map of 15 m among 1,500 overlaps raised it from 71 to 96. The median of the means now bounds it.

## The solver

Conjugate gradients without a preconditioner need about one step for each tile of a corridor. Exact Cholesky fills in on a well-connected graph.
The approximate factorization of Kyng and Sachdeva is 130 lines, exact on corridors, and also serves `topology calibrate`.

| `BenchmarkFitBiases`, 20 overlaps a tile, on a busy machine | 2,000 tiles | 20,000 tiles |
|---|---|---|
| corridor | 40 ms | 0.39 s |
| grid | 60 ms | 0.68 s |
| random graph without parallel overlaps | 0.24 s | 4.2 s |

## Collection and calibration

The called node asks all nodes directly, since the fit needs every overlap in one place. `BenchmarkDisagreements` times it on real processes.
Metrics cannot ask other nodes, which hold no token. They use what an owner knows alone: all overlaps of its tile.

`calibrate --readings` takes the topology from the cluster and not from a file, since correcting a file that is already corrected would apply each
bias twice. It also moves the offset of an overlap that no bias explains. That is free for a strip of two tiles. On a wide strip
it can open a loop, which is then closed on the overlaps without readings.
