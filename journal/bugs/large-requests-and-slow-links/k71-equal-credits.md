# K71: the residual did not steer gossip between two nodes

**Found by** an independent model-run test of agreement.

**Symptom.** Of six overlaps between two nodes, the one with a million times the residual converged with the others.

**Cause.** The receiver divided its budget into equal credits. Their sum is the sender's budget too, so they bound first, and the sender's scheduler never had a choice.

**Fix.** Three quarters of the credit follow the residuals that the senders report, and a quarter is shared equally. A neighbour that has been silent for 1 s no longer counts.
In the script, that overlap now takes 3.8 s and the others 15 s.

**Cost.** While the overlap with the highest residual cannot use its credit, the others get as little as a quarter of their former rate. A message of a backlogged overlap scans the node's backlogged overlaps.

**Test.** `TestHighestResidualConvergesFirstBetweenTwoNodes`.
