# K654: a new cluster stops if a disk is lost before its third machine has joined

**Found by** the randomized simulator (seed 88100057435), which fails at ee58b97b too. It is open, and no fix was tried.

**Symptom.** Three machines created a cluster while one lagged by over a second. That one crashed without the cluster state, and a second was wiped and declared lost 4 s later.
A minute later no tile served. The first still waited for a creation, and the third named both as missing replicas.

**Cause.** Not traced. To the third machine, a replica that has never joined looks like a second lost disk, as in [K161](k161-absent-witness.md).

**Test.** `seed_with_unjoined_founder` in `test/knownbugs` is expected to fail.
