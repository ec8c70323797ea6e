# K270: a group of voters outlives a change of the sites

**Found by** an independent model-run test of replicas and sites, on real processes.

**Symptom.** A machine got a site of its own while temporary replicas existed. Status read `redundancy restored`, and an approved stop left 1,610 of 2,000 tiles without an owner.

**Cause.** The controller placed the former temporary replica as a permanent one before the owner had excluded it. The header kept the group, whose two voters never
commit together. The redundancy check ignored groups, and the advice counted the present sites.

**Fix.** An owner excludes one voter of a group of two permanent replicas, and adds it again. A header with a group is not redundant, and the advice uses the header's groups.

**Failed attempt.** The first version never excluded it: the exclusion of a placed voter needed a witness of its silence.

**The same mistake elsewhere.** `recordPairedVoters` knew only sets of two voters. The two disks of a group may be rolled back together, and are then all voters
with the other site. A group now counts as one voter there. That was found by reading, and not reproduced on processes.

**Tests.** `TestGroupEndsWithItsSite`, `TestCanServeWithoutCountsGroupsAndRelays` and `TestGroupCountsAsOnePairedVoter`.
