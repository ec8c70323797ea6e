# K201: the finalization waited for machines that were declared lost

**Found by** a model-run review of the [finalization](../../decisions/finalization-latch.md).

**Symptom.** All machines of a tile were lost during an upgrade. `finalize-upgrade` waited despite `declare-lost`, and `--abandon-writes` needs the finalization, so only replacements under their names helped.

**Cause.** A declaration counted only if the node's last process had reported this release to the present controller. The aim was that falsely declared replicas stop at their first contact.

**Fix.** Every declaration counts, until the controller hears from the node again.

**Cost.** A false declaration, which no promise covers, now costs more. If such replicas run the previous release, they never reach the finalized cluster, and acknowledge writes to a removed tile until they are upgraded or stopped.
They then keep those writes in a file. The declaration is refused while a client port answers the operator's host, and the finalization while an outdated node answers the controller.

**Test.** `TestFinalizationDoesNotWaitForOutdatedMachinesThatAreDeclaredLost` replaces the test that required the wait. It still requires that without a declaration.
