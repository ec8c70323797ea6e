# K650: an overlap between two healthy nodes was late after its relay had failed

**Found by** the randomized simulator (seed 88100007320). It is open, and only partly traced.

**Symptom.** 620 ms after a site was wiped, an overlap between the two other sites was not agreed. The other overlaps were within 210 ms.

**What the trace shows.** Five seconds after a partition had healed, the two owners still exchanged through a node of the third site. Both were written as that site failed.
Within 100 ms their probes, and the exchanges of one side, took the direct path. Three of those asked for a reply, and no exchange of the other side arrived.
Probably that side waited for the timeout of its own lost message, which earlier pauses had raised. That was not confirmed, and no fix was tried.

The seed passes at ee58b97b, which shows nothing, since any change redraws a run.

**Test.** `seed_with_failed_relay` in `test/knownbugs` is expected to fail.
