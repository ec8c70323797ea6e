# KT45: the checker reports a correct refusal of a repeated restore

**Found by** the randomized simulator (seed 88100081872), which fails at ee58b97b too. It is open.

**Symptom.** A restore's last answer was lost, and generation 3 was applied. The repeated restore was refused, as K271's fix requires, and the checker reported that against P14.

**Cause.** Since KT31 the checker accepts that refusal if its own copy of the cluster state shows the apply. Here it did not, although the node's state did. Why it was behind was not traced, and the checker is unchanged.

**Test.** `seed_with_repeated_restore` in `test/knownbugs` is expected to fail.
