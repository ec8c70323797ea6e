# K228: a wiped site passed for a restored backup

**Found by** the randomized simulator, in seed 8483574640907.

**Symptom.** One site was down during a restart's gap and a topology. A second was then wiped, and took the old revision from the first. The third site had the only current copy.
Its nodes withheld their state for good, reported `another history`, and advised restoring them from a backup that did not exist.

**Cause.** A node concludes that it has missed a restore if two other replicas of the cluster state have stored the gap and now lack it, since one disk fault cannot explain that.
With a temporary replica, one site holds two, and its loss is one fault.

**Fix.** The two must be in different failure domains. The seed passes with only that change.

**Test.** `TestOldCopiesInOneFailureDomainAreNoRestore`.
