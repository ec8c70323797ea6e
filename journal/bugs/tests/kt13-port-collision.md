# KT13: a port collision failed CI, and its fix has no test

**Found by** an independent model-run review of the tests.

**Symptom.** A local cluster could not bind a port that the allocator had just found free.

**Probable cause.** A thread in `epoll_wait` can keep a registered socket bound after its `Close`. The allocator has tested ports without the network poller since 6fbb4e87.

**What failed.** A test allocated 25,600 ports in eight threads, and bound each at once. With the fix undone, it passed 50 of 50 runs: with an idle poller, with a blocked one, and with a busy one.
It was not kept, since it cannot fail. The cause is therefore unproved.

[The test of disk use](disk-use-after-replica-lag.md), the other part of KT13, is fixed.
