# Scenario rules ignored the network's conditions silently

**Found by** a model that wrote a scenario with a latency.

**Cause.** `applyRules` delivers each message itself after `hopDelay`, so latency, loss, bandwidth and path delays apply only while `Network.Intercept` is something else.

**Fix.** A scenario fails if a message reaches the rules while such a condition is set. Thirteen tests did, through three places that restore the rules after a slow phase, and leave its latency set.
Their slow phases had run without rules, so none had lost its latency, and no bug of the product was hidden. They now call `resumeRules`.
