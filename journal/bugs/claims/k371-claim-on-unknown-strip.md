# K371: a TypeScript claim on a strip that its tile lacks is `unknown`

**Found by** reading the code of the claims' fixes, and then shown on real processes.

**Symptom.** A claim with a misspelled strip fails with `not_found` and the outcome `unknown`. A write of another field is `refused`.

**Cause.** A browser or a proxy may deliver an attempt twice, so the client withdraws a request after `not_found`. The called tile cannot withdraw a claim:
the strip may have left it after the deciding tile had committed a copy. `refuseUnknownClaim` therefore marks the refusal as forwarded.

**Open.** Neither the client nor the tile can tell a strip that never existed from one that has left. 0971154d logs no routes of claims, and a withdrawal
does not stop a late copy after a rejoin. `refused` could therefore be false, which is worse than `unknown`.

A second design was rejected on paper: at version 7 the tile could log a route that refuses every later copy, and then answer conclusively. Misspelled names would fill the table of routes,
which refuses valid claims. The retry of a claim that came just before its tile joined the strip would also lose its sequence.

A third was too: the tile could answer conclusively if it has no route for the sequence, and let the withdrawal refuse later copies. A withdrawal names no strip or field, so it cannot find the route of a copy
that was forwarded just before it.

**Test.** `test/knownbugs/network/typescript_claim_on_unknown_strip.py`, an expected failure.
