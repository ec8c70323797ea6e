# K447: a node that starts during a DNS outage forwards no call

**Found by** the developer who fixed [K193](../../decisions/kubernetes.md#k193), and reproduced on real processes.

**Symptom.** A node restarted while only its own name resolved. For 10 s, each write through it failed with `unavailable` and the error of the lookup. It recovered by itself once the names resolved.

**Cause.** A node keeps the last address of each host only in its memory.

**Still open.** No fix was tried. The addresses of the peer sessions would serve only for neighbours, so a fix must store the resolved addresses.

**Test.** `start_during_dns_outage.py` in `test/knownbugs` is expected to fail.
