# A new tile waited for a failed machine while a drained one ran

**Found by** the simulator: seed 4417224479 failed P8 at d60dc70.

**Symptom.** Of three machines, one was drained and one was lost. A tile that had just been added never got an owner.

**Cause.** Under packet loss the controller had found the drained machine absent, and placed the tile on the other two. When one of those failed, a further attempt needed a second replica, and a drained machine was no candidate.

**Fix.** An attempt takes a drained machine if it would otherwise have fewer than two replicas. With this change alone, the seed passes at its commit.
Moves still avoid drained machines. So did repairs, until [K114](k114-repair-beside-drained-machine.md).

**Cost.** That machine's drain is pending again until the tile has two other replicas.

**Test.** `TestNewTileIsCreatedOnADrainedMachineIfNoOtherAnswers`.
