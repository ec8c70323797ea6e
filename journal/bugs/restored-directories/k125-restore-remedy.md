# K125: the manual's remedy for an unrestored directory failed after a topology change

**Found by** an independent model-run test of backup and restore, on real processes.

**Symptom.** Four of five machines were restored from a stopped cluster's backup. The fifth had later logs and a later topology.
The manual offered `--trust-local-disk` to keep its data, but the node was refused again and its tiles stayed unavailable.
The status then advised an empty directory, which would discard that data.

**Cause.** The restored nodes elect a controller without the later node. `handleConflict` then refuses its cluster state, whatever the flag.

**Fix.** The manual limits the flag to a directory without a later topology, and has the operator copy the directory before restoring again.

**Test.** No automated test covers the text. On five real nodes the flag kept the later data without a topology change in 3 of 3 runs.
With one it was refused, and a second restore gave a writable cluster with the backup's data, in 3 of 3.
