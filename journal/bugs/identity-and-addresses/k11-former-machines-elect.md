# K11: former machines formed a second cluster

**Found by** an independent model-run test, on real processes.

**Symptom.** One former machine with its old disk and three with empty ones elected a controller and owners. They reported a stale AGREED and lost a write.

**Cause.** The empty nodes fetched the old state from the one disk, and then counted as witnesses that the cluster state had not moved.

**First fix.** A node that starts empty stores that fact until a controller confirms its state, and is no witness meanwhile. The cluster state lists the nodes
that no controller has confirmed since they were added, and those counted, as did a voter that had missed the first epoch. An old state still lists them so
after they have run and been wiped, so a copy from before their first start, or from the cluster's first second, still elected.

**Fix.** An old state's word no longer makes an empty disk a witness by itself.

- New nodes count only once every other machine but the wiped voter's has answered from a confirmed disk. Those machines could elect without the new ones on the
  state from just before the addition, so the list gives a copy no power that an earlier one lacks. That case is the fault model's exception: half of an earlier topology's machines.
- A founder is not listed as new. It stores the cluster's origin before it answers the creator's second round, so its own disk proves that it has forgotten nothing.
- A voter that missed the first epoch counts by that proof too, which replaces a special rule.

**Failed attempts.** Counting no unconfirmed disk at all stalled the random simulation when a voter was wiped just after machines were added. Not listing the founders, without
the stored origin, stalled seed 710109, in which a founder lost power before it had the first state.

**Cost.** One more revision after nodes are added, and one fsync in the creation of a cluster. The cluster state waits for `--trust-local-disk`, or for `--recreate-lost-logs` on
the empty machines, if a voter and enough other machines lose their disks together. If a voter is wiped while the majority needs machines that have never reached a controller, it waits for all others.

**Tests.** Those in `former_machines_test.go`.
