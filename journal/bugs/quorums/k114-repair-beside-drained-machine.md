# K114: a dead machine was not replaced by a running, drained one

**Found by** an independent model-run test of the operator's tools.

**Symptom.** Of four machines, one was drained and one died. A tile kept two replicas, the removal of the dead machine did not end, and the status advised adding a machine.

**Cause.** Only a placement with fewer than three entries could take a drained machine, and a dead replica still has its entry.

**Fix.** The repair of a replica that is not ready takes a drained machine if no other is free. A working replica still does not move there, and the status then mentions `undrain`.

**Cost.** A drained machine can receive copies of logs.

**Test.** `TestDrainedMachineReplacesADeadOneIfNoOtherCan`.
