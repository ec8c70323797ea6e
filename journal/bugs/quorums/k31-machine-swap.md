# K31: a swap of machines passed through two replicas

**Found by** an independent model-run test of the control plane.

**Symptom.** Replacing one of three machines in one generation was called safe, and one failure meanwhile stopped every tile. `diff` and `--dry-run` also approved files that `apply` refused.

**Cause.** Added nodes join only once the removed ones are empty, so each log lost a replica first. Only the controller counted the remaining machines.

**Fix.** `topology.Diff`, which all three commands use, refuses a removal unless three of the present machines keep a node, or two if the cluster shrinks to two.
Whether a cluster of two machines can remove a node depends on the placement, so `--dry-run` and `apply` check that, and `diff` warns.

**Cost.** Such a swap takes two generations.

**Tests.** `TestDiffRefusesARemovalThatPassesThroughTooFewMachines`, and `TestTwoMachinesRefuseToMoveAReplica` for the check of the placement.
