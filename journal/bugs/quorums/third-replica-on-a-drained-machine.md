# A tile kept two replicas beside a running, drained machine

**Found by** an independent model-run history check.

**Symptom.** On three machines, a tile was added while the drained one was away. It had two replicas until `undrain`, even after that machine had returned, so one failure stopped it while older tiles failed over.

**Cause.** A drained machine kept its replicas, but the controller never gave it a missing third one.

**Fix.** It does if no other machine can take that replica. The drained machine still owns no tile.

**Cost.** A drained machine can receive a copy of a log.

**Test.** `TestNewTileGetsItsThirdReplicaWhenADrainedMachineReturns`.
