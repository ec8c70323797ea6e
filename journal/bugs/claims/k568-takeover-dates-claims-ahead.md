# K568: a lease after a takeover stayed fresh beyond its TTL

**Found by** an independent model-run test of the core, on real processes with correct clocks.

**Symptom.** A strip's deciding tile left. After an outage of 7 s, the next claim with a TTL of 5 s read as agreed and unflagged until an age of 12.9 s.

**Cause.** The successor advises issue times up to 10 s ahead, and a claim's timestamp is at least its issue time. A claim was spared that only if it was over 10 s ahead. An outage's length is judged by the timestamp.

**Fix.** Every claim that the next takeover's bound covers keeps the tile's clock, however little its issue time is ahead. That bound is the same in 0971154d.
A second independent test showed that the first claim of another exclusive field was not covered, since the advice follows all fields. Such a claim now needs only its issue time less the takeovers' margins, which the next bound adds again.

**Cost.** After a takeover, a claim whose issue time is ahead scans its strip if the last scan does not cover it.

**Left to K264.** A client's own fast clock still dates its claims ahead, as `--fast-client` shows: at 15 s ahead, the lease was unflagged until an age of 13 s.

**Test.** `takeover_hides_overdue_lease.py`, with and without `--second-field`.
