# K353: a repair onto an empty, equal spare was blocked

**Found by** an independent model-run test of the fix of [K294](k294-replicas-fill-disks.md), on real processes.

**Symptom.** With disks 46% full, a machine failed, and 4 of 12 tiles stayed at two replicas beside a spare at 26%. With memory at 86% of the capacity, 1 or 2 did.

**Cause.** A repair needed the reserve for the heaviest overwrites. The survivors held the same logs without it, so the refusal protected no tile.

**Fix.** If no node has the reserve, a repair takes one that is no smaller than a surviving replica's node, and that then holds no more. Disk and memory are compared separately.
Moves and temporary replicas still need the reserve.

**Rejected.** A fallback to any node where the log fits now, which is K295. A comparison of the nodes' reported free space: it needs a tolerance, by which equally full nodes could fill each other in turn.
The loads are therefore sums of the same tile reports, and have none.

**Cost.** Under the heaviest overwrites the spare can fill, as the survivor does.

**Limit.** Where every machine lacks the reserve, a tile stays `blocked` if each candidate would become fuller than both of its survivors. `repair_without_reserve` in `test/knownbugs` is expected to fail.
That is the refusal of K294 and K295: the replica would take space that the candidate's own tiles need for their writes, and so could stop healthy tiles to protect one that still serves. The status names what to add.

**Test.** `TestRepairUsesAnEqualSpareWithoutTheReserve`.
