# K449: a restore stopped a cluster that the command did not name

**Found by** an independent model-run test of the fix of [K441](k441-second-restore-forgets-replaced-cluster.md), which had caused it.

**Symptom.** B had replaced A, and the operator had gone back to A as the manual describes. A restore of B's snapshot with `--replace B` then made A refuse its calls.

**Cause.** The restore took the clusters that B had replaced from the snapshot, which cannot show that one is in service again.

**Fix.** A restore stops only the clusters that `--replace` names, and the flag may be repeated. If the snapshot lists another, the command refuses before any change and prints the missing flags, unless it has `--keep-earlier`.

**Cost.** A script that restores the snapshot of a replacing cluster needs a further flag.

**Tests.** `restore_stops_reinstated_cluster.py` in `test/knownbugs`. The script of K441 now names both clusters.
