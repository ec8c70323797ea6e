# K23: a renamed overlap kept its old definition

**Found by** an independent model-run test of the operator's commands.

**Symptom.** `apply` reported a rename as applied, but no running node served the new name. After a move or a restart one tile had it, and the border
never converged. Renumbered overlaps were agreed with the cells of another strip. A restart with a file that was never applied had the same effect.

**Cause.** A node recompiles a tile when the hash of its definition changes, and that hash omits the names of overlaps. A starting node also kept
each definition of its file whose hash matched.

**Fix.** Each generation gives the overlaps that it adds an unused owner epoch offset, which the hash covers. A node replaces its file's definitions when it
installs its first cluster state. A cluster that 94a9312 had left with a diverged border converged during a rolling upgrade, with the old file and with the new.

**Failed attempts.** Hashing the name: the cluster state stores the hashes, so no existing tile would match. Compiling the definitions in a later task: a
new cluster's replicas then began their first election without them, which took 8 epochs on a slow link.

**Cost.** Each start compiles the stored topology in addition to the file. No format changes.

**Tests.** `TestRenamedOverlapIsServed` and `TestRestartedNodeTakesNoDefinitionFromItsFile`. The simulator now renames overlaps, and requires a new definition for a tile whose overlaps change.
