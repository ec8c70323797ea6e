# K383: a slow clock out of reach unsettled healthy strips

**Found by** an independent model-run test of the fix of [K264](k264-age-starts-again.md), on real processes.

**Symptom.** The writer's clock was 30 s behind, and only its links to two distant tiles were cut. A neighbour relayed every value in time. From a minute after the cut, all 144 reads of the distant overlap were `BACKLOG`.

**Cause.** A measured lead ended after a minute, and only the writer's node could renew it.

**Fix.** Each value whose lag fits the lead renews it. A corrected clock gives other lags, so its lead still ends after a minute.

**Rejected.** Keeping the lead for as long as the node is silent would hide a delay after any correction during the cut, which is a wrong answer.

**Still open.** The receiver has no lead: it has never reached the node, or the writer has paused for a minute. It then cannot tell the clock from a delay, and stays unsettled, which is better than the wrong answer of K264.
Two remedies were weighed, and neither was built:

- Trusting a neighbour that has not listed the value as late misses a delay on the last hop, and a relay forwards a broadcast before it has judged it. That is K264 with right clocks.
- A probe that the neighbours forward to the writer would be as sound as a direct one. It needs a new message and a route through tiles, since the receiver does not know which node reaches the writer. It would end a wait that needs both a wrong clock and a cut link.

**Tests.** `TestLeadOverASlowWriterClockOutlastsACutWhileItsValuesFitIt` and `TestCorrectedWriterClockEndsItsLeadDuringACut`. `unmeasured_clock` in `test/knownbugs` is expected to fail.
