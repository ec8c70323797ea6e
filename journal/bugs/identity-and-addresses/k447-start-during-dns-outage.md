# K447: a node that starts during a DNS outage forwards no call

**Found by** the developer who fixed [K193](../../decisions/kubernetes.md#k193), and reproduced on real processes.

**Symptom.** A node restarted while only its own name resolved. For 10 s, each write through it failed with `unavailable` and the error of the lookup. It recovered by itself once the names resolved.

**Cause.** A node keeps the last address of each host only in its memory.

**Fix.** A running peer still knows the node's address, and gets a session. If the peer's two addresses have one host name, calls to it use that session's address until a lookup succeeds.
Nothing is stored, and the session has passed the checks against copies.

**Still open.** An independent model-run test showed that a silent name server defeats the fix. The sessions begin after about 4 s and the lookup fails after 10 s, but `adoptSession` reports an address only once a lookup has failed.
Reporting the session's address also when the lookup fails should cover that, and was not tried.

The fix also covers neither a node that sends no datagram to this one, nor one with two host names, nor a restarted pod with a new address. Those need stored addresses, which were rejected on reading.
A drill that gives the same names other addresses starts on images of those files. During a DNS outage it would forward its clients' writes to the original cluster, which has its credentials and identity.
Using the stored addresses only on a host that still has the node's own would prevent that, but exclude every restarted pod, where this bug was found. The node counts as one failed machine, and recovers by itself.

**Tests.** `TestDialUsesTheLastAddressWhileDNSFails`, and `start_during_dns_outage.py` in `test/knownbugs`, which is expected to fail with `--separate-names` or `--silent`.
