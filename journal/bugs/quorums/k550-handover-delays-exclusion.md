# K550: a temporary owner's handover waited for its failed partner

**Found by** the randomized simulator (seed 943914421 at ee58b97b).

**Symptom.** A site was down, and a second machine failed. One tile committed nothing for 0.9 s, instead of about one failure timeout.

**Cause.** A temporary owner of four voters commits only with the other site's permanent one, and excludes it as soon as it is silent. This owner had just begun to hand the tile to its own site's permanent voter.
A handover [waits for its pending records](../../decisions/slow-handover.md) up to the commit timeout, and begins no exclusion.

**Fix.** The handover ends once that partner is silent. The owner resigns, as it did at the timeout, and the next epochs exclude the partner.

**Cost.** If the partner was only paused, the pending writes get an unknown outcome that a longer wait would have spared them.

**Test.** `TestTemporaryOwnerSurvivesTheLossOfItsOnlyPartnerDuringAHandover`.
