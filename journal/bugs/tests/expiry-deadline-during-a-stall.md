# The verifier required an expiry from a stalled node

**Found by** CI on a busy host, in `TestSitesKeepPromises/site-outage`: a reading with a TTL of 700 ms was fresh after 2.1 s, in a read that took 1.4 s. That history was not kept.

**Cause.** An expiry is a commit, which a stalled tile cannot make. The manual promises the flag within 1 s in a healthy cluster, and otherwise an unsettled strip.
The verifier judges its other deadlines only where its probes show that the nodes ran, but "expiry in time" looked only at injected faults.

**Reproduction.** Runs of 20 s without faults shared one core with 100 busy loops for 4 s at a time. Two runs of 5b7b50f2 had 3 and 17 violations, and two of dbb32a2e had 1 and 2.
All 23 reads reported every overlap as unsettled.

**Fix.** A late read without the flag passes only if every overlap in it is unsettled, and some node missed its probes in the last 5 s of the value's life.

**Rejected.** Skipping every read after a stall, as the other deadlines do, would miss a value that is fresh and agreed.

**Cost.** The rule judges fewer reads on a starved host: 257 of 609 in those runs.

**Test.** Three cases of `TestDispatchRules`: an unsettled read without a stall, and an agreed and an unsettled read after one.
