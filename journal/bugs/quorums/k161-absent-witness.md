# K161: the cluster state waits for one absent machine

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** Four machines are added to five, but not started. One of the five dies, and another loses the disk with its replica of the cluster state. All but the dead one then start together.
Eight of nine machines run, but no controller is elected and nothing is repaired (P10).

**Cause.** Since [K11](../identity-and-addresses/k11-former-machines-elect.md), machines that no controller has confirmed are witnesses only once all others have answered.

**Not fixed.** This is a cost of the fix for K11. Nothing has been tried beyond the attempts in that entry.

**Test.** `absent_witness` in `test/knownbugs` is expected to fail, in the simulator.
