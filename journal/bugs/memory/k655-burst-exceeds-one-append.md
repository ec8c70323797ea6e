# K655: a burst takes a node beyond its limit by more than one append

**Found by** the randomized simulator (seed 88100089388), which fails at ee58b97b too. It is open, and no fix was tried.

**Symptom.** A node with a limit of 481,004 bytes held 825,107 of logs and cells. The checker allows 262,144 beyond the limit, for the append that is on its way when a backup says that it is full.

**Cause.** Not traced. The node was a backup of two owners, so probably each had an append on its way.

**Test.** `seed_with_overfull_backup` in `test/knownbugs` is expected to fail.
