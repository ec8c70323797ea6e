# K308: a new deciding tile waited for every tile of its strip

**Found by** an independent model-run test of the field properties, on real processes.

**Symptom.** An apply took the deciding tile off a strip while an unrelated tile was cut off. Every claim failed with `unavailable` until that tile returned, and the status did not say why.

**Cause.** The successor did not know which tile had received the leaving tile's cells, so it collected a view of every member.

| Option | Verdict |
|---|---|
| The apply waits until every member answers | A cut just after it has the same effect, and a strip of 1,000 tiles could hardly ever lose its deciding tile. |
| The successor skips the wait if it is a neighbour | It is chosen by age and name, so it often is not. |
| A leaving tile first completes its own takeover | One holder would suffice, but a forced removal of the previous holder could then wait for ever. |
| The lineage names the tiles that hold the claims (chosen) | The departure already proves that they have committed them. |

**Fix.** From cluster version 7, the lineage lists one such tile for each deciding tile that has left, and replaces one that leaves in turn (`topology/claim_holders.go`).
The successor collects only their views, along the spanning tree (`agreement/rejoin.go`). While it waits, its node's status names the strip and the overlap.

**Cost.** Two flags in a bound, and a name in the lineage for each takeover. No work for a write.

**What is left.** A cut on the path to a holder still stops the claims. That holder may have the only copy of a granted claim, so the successor must not decide without it.
A forced removal, a takeover below version 7 or a restore leaves the holders unknown, and that strip's later takeovers wait for every member.

**Tests.** `TestSuccessorDoesNotWaitForATileThatHoldsNoClaims`, `TestSuccessorWaitsForEveryClaimHolder`, `TestNoKeyIsGrantedTwiceAcrossRandomDepartures`, and `takeover_waits_for_unrelated_tile.py`,
which is expected to fail with `--distant-holder`.
