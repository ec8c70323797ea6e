# K284: one reading from the future blocked its key

**Found by** an independent model-run test of the manual's caveats.

**Symptom.** After one `observedAtMs` a year ahead, all 80 correctly dated readings were refused, also after the value had expired.

**Cause.** The tile compared observation times only with each other.

**Fix.** A stored time that is over 60 s ahead of the owner's clock does not bind a write whose own time is within 30 s of that clock. Two clocks then agree against one. This also frees the keys that are blocked already.

**Rejected.** Refusing the future write would refuse every dated write at an owner whose clock is behind. Ending the bound at the expiry would not help a field without `ttl_ms`.

**Cost.** A wrong time blocks its key for up to 60 s. If the owner's clock is over 60 s behind, a reading that is delayed by that same amount, within 30 s, can supersede a later one.

**Test.** `TestFutureObservationBlocksNoCurrentOne`.
