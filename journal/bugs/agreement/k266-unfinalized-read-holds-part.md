# K266: before the finalization, an agreed read of a wide strip holds a part of a request

**Found by** an independent model-run test of the manual's caveats. It is open, and concerns only cluster version 5, that of 6f7d712.

**Symptom.** Every node ran the new release, with no fault. An agreed read had a part of the 9,000 keys of one request.

**Cause.** Only the [sequences of requests](../../decisions/ordered-agreement.md) show a gap, and they need cluster version 6.

**Why it is not fixed.** These options were weighed, and none was built.

| Option | Result |
|---|---|
| Send the sequences once all nodes run the new release | They must be in the logs too, or a failover shows the part as proved. 6f7d712 cannot read those, so the cluster could not go back (P13). |
| Keep them in memory, and report a strip as unsettled after a failover | Nothing could prove it again while one tile's owner runs 6f7d712, and each step of an upgrade is a change of owner. |
| Report every wide strip as unsettled until the finalization | No dispatcher could act on one during an upgrade, against P13. |

**Tests.** `unfinalized_read_holds_part_of_request.py` and `gap_before_finalization` in `test/knownbugs` are expected to fail.
