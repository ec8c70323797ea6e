# Checking and calibrating loops, and measuring connectivity

Target: `check` and `calibrate` in under 5 s on 2,000 tiles and 40,000 overlaps, with exact answers about
loops. Times are the worst of three alternating runs under `/usr/bin/time`, on a 32-core AMD EPYC machine
that was busy (load average about 40). Options marked "not built" were rejected by estimate.

## Loops

A floating-point test (the residual of a least-squares solve) cannot tell a misclosure of 1 from rounding
when offsets reach 2^53, and knows nothing of a modulus or of a reversed sign (not built). So maps are
composed in integers along a breadth-first tree, and each other edge is one comparison. Breadth-first
keeps the loops in the messages short.

Integers have their own trap: 2,048 offsets of 2^53 add up to 0 in 64 bits, and that ring would pass as
closed. Composed offsets are limited to 2^60, and that ring is a test.

## λ₂ and diameter

| option | verdict |
|---|---|
| dense eigenvalues (gonum) | cubic time and 3.2 GB at 20,000 tiles; kept as the oracle in a property test |
| inverse iteration with conjugate gradients | each solve on a path costs as much as the whole Lanczos run; not built |
| Lanczos without reorthogonalisation, and bisection | chosen: three vectors of memory; within 1e-8 of the closed form on paths, rings, grids, cliques, stars and a hypercube |

The diameter is exact. Searches start from the outermost vertices and stop at a bound, which helps on
corridors but not on a vertex-transitive shortcut graph, so 64 searches also share one pass as the bits
of a word. The two were not timed apart.

`sheaf topology check` takes 0.55 s on the city, of which about 0.39 s is loading. At 20,000 tiles one run
took 7.6 s.

The shortcuts are the union of the broadcast trees of all roots: on 1,000 tiles, degree 30 and diameter 4.
Links at distances 4^k alone would have degree 10 and diameter 10. A write still uses only 999 edges.

## Calibration

- **Round the vertices, not the edges.** Rounded edge corrections need not close. Corrections derived
  from integer shifts of the vertices always do, however inexact the solve.
- **Solve for the misclosures only.** The tree is cancelled exactly first, so an offset near 2^53 costs no
  precision, and a modular misclosure is taken the short way round.
- **Try 16 rounding thresholds.** With one threshold, two vertices with equal real shifts near it can round
  apart and move an edge that is on no loop. The lowest energy wins. This is not the exact integer
  optimum, which is a closest-vector problem.
- **Contract fixed edges.** Large weights would leave them almost fixed and the system ill-conditioned (not
  built). Edges are solved in tiers (two, one, no fixed maps), and each tier's components then move as one.
  The middle tier exists because `[{}, {"offset": 5, "fixed": true}]` almost certainly means that the
  overlap was surveyed, although only one map says so.

| input, each offset wrong by up to 50 | offsets moved | time |
|---|---|---|
| the city | 4,576 | 0.71 s |
| the city with one more strip on all 40,000 overlaps | 44,090 | 1.51 s |
