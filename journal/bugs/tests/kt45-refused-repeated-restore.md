# KT45: the checker and a node disagree about a repeated restore

**Found by** the randomized simulator (seed 88100081872), which fails at ee58b97b too. It is open.

**Symptom.** A restore had loaded all cells, and generation 3 was applied just before its last step, whose answer was lost. The repeated restore was refused because of that apply, by K271's rule. The checker reported that against P14.

**Cause.** Since KT31 the checker accepts that refusal if the revisions show an apply after the restore. Here they do not. Whether the node or the checker is wrong was not traced, and the checker is unchanged.

**Test.** `seed_with_repeated_restore` in `test/knownbugs` is expected to fail.
