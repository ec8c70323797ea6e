# K100: a file from before a restore passed as current

**Found by** a model that read the fix of [K15](../topology-changes/k15-outdated-file.md), and then shown on real processes.

**Symptom.** An operator fetched generation 2. The cluster was restored to generation 1, and another generation 2 added a strip. The operator's file was then applied
with `--delete-data` and exit status 0, and deleted that strip with an acknowledged write.

**Cause.** `base_generation` is only a number, and a restore lets numbers recur.

**Fix.** `topology get` also writes `base_digest`, a hash of the file that it prints. The lineage keeps the digests of the last 1,024 generations. A base with an unknown digest
conflicts with every edit. Any known digest passes, so an operator who has merged the later changes can still raise `base_generation` by hand.

**Rejected.** The revision of the base identifies its history only until 32 restarts of the cluster have displaced the restore's gap.

**Cost.** Up to 10 KiB of the cluster state, and one more compilation of the topology in `apply`. A `base_generation` that was written by hand has no digest, and is trusted.

**Test.** `TestBaseOfADiscardedHistoryIsRefused`.
