# K175: the status shows a running replica as unreachable

**Found by** an independent model-run test of the fix for [K167](../restored-directories/k167-owner-replaces-excluded-log.md), on real processes. That fix introduced it.

**Symptom.** A replica misses more than 32 restarts, and returns while the owner's other voter is down. `sheaf status` calls it `unreachable` instead of `excluded`.
Availability is unchanged: the tile waits until the voter returns or is declared lost.

**Cause.** The replica drops the appends of an unconfirmed owner without an answer, so the owner takes it for silent.

**Fix.** None was attempted. An acknowledgement carries a grant, so the replica needs an answer that grants nothing. Undoing the fix for K167 would be worse. The bug is open.

**Test.** `return_to_unconfirmed_owner` in `test/knownbugs` is expected to fail.
