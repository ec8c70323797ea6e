# K127: an apply loads a second copy of a tile beyond the memory limit

**Found by** an independent model-run test of topology changes. It is mitigated, and still open.

**Symptom.** Under a limit of 256 MiB, a change to a tile of 800,000 keys took its owner to 373 MiB, and its writes were refused for 2.8 s. The sizing rule allows about 295,000 keys there.

**Cause.** The owner loads the log with the new definition while it serves the old one, and did so whatever its memory.

**Fix.** Once the node is at 80% of its limit, it gives up the old copy and loads the rest in the election. The peak was 300 and 308 MiB in two runs. The cgroup from which that limit is derived has 341 MiB.

**Cost.** Such a tile serves neither writes nor reads during the rest of the load, which takes about a second for a million cells.

**Not fixed.** Only a garbage collection measures the heap, so the node notices the limit late, and a few writes still fail. Writes can continue within the limit only if a definition is changed in place, without a second copy.

**Tests.** `TestNodeAtItsMemoryLimitInstallsADefinitionWithoutPreload`. `test/knownbugs/limits/apply_exceeds_memory_limit.py` is expected to fail.
