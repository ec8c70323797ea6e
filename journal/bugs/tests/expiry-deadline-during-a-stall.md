# The verifier finds late expiries on a starved host

**Found by** CI on a busy host, in `TestSitesKeepPromises/site-outage`: a reading with a TTL of 700 ms was fresh after 2.1 s, in a read that took 1.4 s. That history was not kept.

**Cause.** An expiry is a commit, which a stalled tile cannot make. The manual promises the flag within 1 s in a healthy cluster, and otherwise an unsettled strip.
The verifier judges its other deadlines only where its probes show that the nodes ran, but "expiry in time" looked only at injected faults.

**Reproduction.** Runs of 20 s without faults shared one core with 100 busy loops for 4 s at a time. Two runs of 5b7b50f2 had 3 and 17 violations, and two of dbb32a2e had 1 and 2.
All 23 reads reported every overlap as unsettled.

**Tried, and undone.** 04219ac0 let a late read pass if all of its overlaps were unsettled and a node had missed its probes. The rule then judged only 257 of 609 reads of those runs.
That excuses the late expiries of KT2, a known bug, and nothing shows that the read in CI was unsettled. The rule is as strict as before, so the test can still fail on a host that other work starves.
