# A node that had exited still blocked a tile's name

**Found by** an independent model-run test, on real processes.

**Symptom.** One generation removed a tile and one of its running nodes, while another replica was dead. The name could not be reused, and removing the dead node asked for `--abandon-writes`.

**Cause.** Since the fix of K12 a removed node counts as a holder until it shows the revision, and it exited without doing so.

**Fix.** A removed node first ends all service, then shows the controller that revision four times in 40 ms, and exits.

**Cost.** If all four datagrams are lost, or the controller changes before it has committed them, the wait remains until `--abandon-writes`.

**Test.** `TestNodeThatExitsAsRemovedIsNoHolderOfRemovedTile`.
