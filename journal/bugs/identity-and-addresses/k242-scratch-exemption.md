# K242 and K321: two ways past the hosts' records

**Found by** independent model-run tests of the manual's caveats and of regressions.

**Symptom.** A stray `--bootstrap` hid a stopped cluster whose data was in the temporary directory. On hosts without a record, another cluster's directories gave a false `AGREED` within 0.4 s.
A creator that crashed beside the record of an earlier temporary cluster isolated itself (K321).

**Cause.** An empty node [ignored the record of a scratch cluster](../../decisions/one-time-creation.md#scratch-clusters), which a node with data heeded. And directories vouched for each other if every node had one.

**Fix.** The exemption is deleted, and each cluster of the tests has its own `XDG_STATE_HOME`. A node with data and no record waits for a running cluster or `--identity`.

K321's trigger can no longer occur: beside such a record no node begins a creation by itself, so none can crash in one.
`TestBootstrapCreatesNothingBesideTheRecordOfATemporaryCluster` tests that refusal. A creator with `--abandon` is K244.

**Rejected.** Counting only a cluster with a controller as running. After a power cut, three machines of which one has lost its record would wait for an operator, since the election needs the third.
All nodes together therefore still suffice if one of them has the record or the flag, which its datagrams show.

Directories of stored formats 2 and 3 need only all nodes, since no host has a record of them. After their conversion they look like those of a 6f7d712 cluster that has never restarted, which at first kept that rule too.
The host now notes the conversion before it begins, and the rule needs that note. A flag in the converting process was not enough: nodes that were killed during the upgrade then all waited for `--identity`.

**Failed attempt.** Without the old rule, a renumbered cluster and a directory at a new path waited. The node's record under its stored address, or for any path, now admits them.

**No fix.** `--bootstrap` on hosts with neither data nor a record [is a first creation](../../decisions/one-time-creation.md#what-remains-is-a-first-creation). `scratch_clusters_follow_each_other.py --no-records` shows it.
Nor can another cluster's directories of stored format 2 or 3 be refused: no host has ever recorded either cluster, so the nodes' inputs are those of a right upgrade, which must serve.

**Cost.** A script that creates clusters in turn at fixed addresses needs an `XDG_STATE_HOME` for each, or `--abandon`. A stopped cluster whose hosts all lack a record needs `--identity` on one node.

**Tests.** `TestEmptyNodeHeedsTheRecordOfATemporaryCluster`, `TestHostsWithoutARecordWaitForTheIdentity`, `unfinalized_foreign_directories_serve.py` and `scratch_clusters_follow_each_other.py`.
