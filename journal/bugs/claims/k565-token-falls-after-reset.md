# K565: a fencing token falls after a lost log and `reset-claims`

**Found by** an independent model-run test of the core, on real processes. It is open.

**Symptom.** A client whose clock was 1 minute ahead claimed a key. The tile's log was lost and recreated. After `reset-claims`, the next token was 59 s below the first.

**Cause.** A claim's timestamp is at least its producer's issue time, so that a successor can recognize retries. With the log, nothing remains that knows that time.

**Why it is open.** No bound covers every lost token, since a client's clock or a node's can be ahead by any amount. Starting 10 minutes ahead would cover most. It would also date every claim of those minutes in the future,
which hides their age (K264) and makes the next takeover advise timestamps that trigger K346. That was judged worse, and not built.

**Test.** `token_falls_after_reset.py` is expected to fail.
