# K161: the cluster state waits for one absent machine

**Found by** a model that compared the manual with the promises of 94a9312.

**Symptom.** Four machines are added to five, but not started. One of the five dies, and another loses the disk with its replica of the cluster state. All but the dead one then start together.
Eight of nine machines run, but no controller is elected and nothing is repaired (P10).

**Cause.** Since [K11](../identity-and-addresses/k11-former-machines-elect.md), machines that no controller has confirmed are witnesses only once all others have answered.

**Not fixed.** This is a cost of the fix for K11. A majority of the machines that are not new would not do instead of all: they need not be an earlier topology.
If f and g of six machines added to a, b and c are confirmed, old copies on a, f and g are such a majority, but half of no topology.

An untried fix would store the machines of the last topology in which all were confirmed, and accept a quorum of those. That is a new quorum rule and a new part of the cluster state, so it needs the ownership model first.

**Mitigation.** `declare-lost` of the absent machine ends the wait. The status used to list the running new machines beside it, and gave no such advice. It now names only that one
(`TestStatusNamesTheMachineThatAddedMachinesWaitFor`).

**Test.** `absent_witness` in `test/knownbugs` is expected to fail, in the simulator.
