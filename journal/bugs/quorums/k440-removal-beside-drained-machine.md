# K440: a removal waited while its site's other machine was drained

**Found by** an independent model-run test of sites, as a lead, and then shown in the simulator.

**Symptom.** A site had two machines. One was drained, and an apply removed the other. The apply waited until `undrain`, which only the status named.

**Cause.** Only a [failed replica](k114-repair-beside-drained-machine.md) could move to a drained machine.

**Fix.** With sites, so can that of a removed machine, if no other machine can take it and the tile keeps no other replica on a drained one. All drained machines can then still stop together.

**What failed.** The first fix applied without sites too. The manual promises the wait there, and two scenarios and the scripts of K56 rely on it.

**Cost.** A drained machine can receive copies of logs.

**Test.** `TestMachineIsRemovedBesideTheDrainedMachineOfItsSite`.
