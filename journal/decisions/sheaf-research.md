# What the design takes from the literature

The problem: views that overlap must become identical, the remaining disagreement must be measurable,
and no acknowledged write may be lost on the way.

## Sources, and how much of each was read

Only the beginning of each text could be opened. No proof was read. Where a statement below goes beyond
those beginnings, it is derived here or checked by a test, and says so.

| source | opened |
|---|---|
| Hansen and Ghrist, *Toward a Spectral Theory of Cellular Sheaves*, arXiv 1808.01513 | abstract and the start of the introduction |
| Ghrist and Riess, *Cellular Sheaves of Lattices and the Tarski Laplacian*, arXiv 2007.04099 | abstract and most of the list of contributions |
| Riess and Ghrist, *Diffusion of Information on Networked Lattices by Gossip*, arXiv 2204.00167 | abstract |
| *Fast Consensus Topology Design via Minimizing Laplacian Energy* | abstract and the start of the introduction |
| Almeida, Shoker and Baquero, *Delta State Replicated Data Types*, arXiv 1603.01529 | abstract, and a reader's notes that quote its first definitions |
| Documentation of `MVRegister` (Rust crate mdcs-core 0.1.1) and `LWWRegister` (kuilt-crdt) | the summary of each |

## Sheaf Laplacians: use them to measure

Hansen and Ghrist extend the graph Laplacian to sheaves of vector spaces and relate its spectrum to the
sheaf's cohomology. We take the vocabulary and three quantities: the coboundary δx as an overlap's
mismatch, ‖δx‖² as the energy of the city, and L = δᵀδ.

Two consequences are our own, and follow from maps of the form ±x + offset:

- Every map is invertible. If the loops close, all tiles of a strip can be rewritten in one tile's
  coordinates, and L becomes the ordinary graph Laplacian. So `topology check` needs one eigenvalue for
  each strip, not one for each field, and a node needs one composed map for each member.
- A mismatch of the data is δx, a coboundary, so its class in H¹ is zero and gossip can always remove
  it. What can be nonzero in H¹ is the cochain of offsets. It is a property of the file, so it is
  refused at validation. The first idea of the project, that the residue of the data is H¹, is
  wrong in that sense, and the API calls that number the residual.

## The spectral gap: use it to find where neighbours are not enough

The consensus paper states the standard result that linear consensus converges at a rate set by λ₂,
which is positive exactly for a connected graph. `sheaf topology check` gives, for a corridor of 1,000
tiles (the first row is also tested against 2 - 2cos(π/n)):

| | λ₂ | diameter |
|---|---|---|
| neighbours only | 9.87e-6 | 999 |
| with the edges of the 4-nomial broadcast trees | 8 | 4 |

We take λ₂ as a diagnostic. Joins do not converge at the rate λ₂: they need one round for each hop. But
the same graphs make both slow, and the same shortcuts cure both.

## Lattices: use them to merge

Ghrist and Riess replace vector spaces with lattices and define the Tarski Laplacian, whose fixed points
give the global sections. Their second paper makes it asynchronous and shows that gossip with local
updates converges. We take the shape of that argument. Cells form a join-semilattice, and a tile joins
what a neighbour sends. A state that no join changes has equal cells on both sides of every overlap, so
it is a global section. Each join only moves a cell upwards, and finitely many writes have finitely many
joins, so any schedule that keeps serving every edge ends there. That is why the residual may set the
gossip rate freely, and why every edge must keep a minimum rate.

From delta-state CRDTs we take the unit of transfer: a small state that is joined like any other, so that
loss, duplication and reordering need no further protocol. The two register descriptions decide the type.
A last-writer-wins register is deterministic, but its own documentation warns that clock skew silently
drops a write. A multi-value register keeps concurrent writes until a later write has seen them. So a cell
is a multi-value register, and `latest`, `min` and `max` only choose which sibling is shown.

## Why averaging is ruled out

Linear diffusion, x ← x - αLx, is the textbook way to drive ‖δx‖ to zero. It fails here five times:

1. **It invents values.** If one tile acknowledges position 2000 while its neighbour holds 0, both end at
   1000. The acknowledged write is gone, and the train is shown where nobody saw it.
2. **It is not idempotent.** A duplicated or half-delivered exchange changes the limit, so the result
   depends on the messages and not only on the writes.
3. **It converges only in the limit.** Agreement means identical values, not close ones.
4. **It is slow.** On the corridor, reducing the error by 10^6 at α = 1/2 takes about
   ln(10^6) / (αλ₂) = 2.8 million rounds (computed, not measured). Joins take 999, and the broadcast tree 5.
5. **It is undefined** for text and deletes, and ambiguous on a circle.

Least squares is right in one place: calibration offsets are noisy measurements, not acknowledged writes.
`sheaf topology calibrate` averages those, offline, and shows the operator what moved.
