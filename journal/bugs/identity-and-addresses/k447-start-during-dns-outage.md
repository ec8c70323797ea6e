# K447: a node that starts during a DNS outage forwards no call

**Found by** the developer who fixed [K193](../../decisions/kubernetes.md#k193), and reproduced on real processes.

**Symptom.** A node restarted while only its own name resolved. For 10 s, each write through it failed with `unavailable` and the error of the lookup. It recovered by itself once the names resolved.

**Cause.** A node keeps the last address of each host only in its memory.

**Still open.** The addresses of the peer sessions would serve only for neighbours, so a fix must store the resolved addresses. That was rejected on reading, and not built.
A drill that gives the same names other addresses starts on images of those files. During a DNS outage it would forward its clients' writes to the original cluster, which has its credentials and identity.
Using the stored addresses only on a host that still has the node's own would prevent that, but exclude every restarted pod, where this bug was found. The node counts as one failed machine, and recovers by itself.

**Test.** `start_during_dns_outage.py` in `test/knownbugs` is expected to fail.
