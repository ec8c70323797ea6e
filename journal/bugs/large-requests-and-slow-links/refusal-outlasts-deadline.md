# A refusal could take more than 2 s

**Found by** the simulator, in seed 7300000001035 at 521cfcdc.

**Symptom.** A retry was still pending in the node after 2 s (P5). The server would have ended it at 1.9 s, with an unknown outcome instead of a refusal.

**Cause.** It first waited 0.8 s for the commit of a higher sequence, and then for the confirmation that a refusal needs. That has a timeout of 0.9 s,
but fails only after two rounds, and each round follows the round trip.

**Fix.** A refusal that is unconfirmed 1.8 s after the request's arrival becomes `unavailable`.

**Rejected.** Confirming during the wait for the commit leaves the confirmation itself unbounded. A hard timeout for all confirmations would fail reads on congested links that succeed today.

**Test.** `TestSkippedSequenceEndsInTimeAfterASlowCommit`.
