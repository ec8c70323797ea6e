# Delayed health queries kept an idle cluster checking

**Found by** the random simulation, seed 736532103.

**Symptom.** Over 3 s after the last fault, three idle nodes sent 283 packets in a second, where P6's check allows 180.

**Cause.** The network delivered queries of ended processes for seconds, and many of them made the receiver measure its own links for 240 ms.
A node remembered one check for each peer, so a query with another nonce always looked new. A late query that no other had overtaken counted too.

**Fix.** A node remembers the latest check of each of a peer's last 16 processes. It measures only for a query that advances the round within 240 ms of the previous one that did.
The first change alone left 188 packets.

**Cost.** After 240 ms without a query, a partner measures from the second query that arrives, not the first.

**Tests.** `TestQueriesOfEarlierProcessesStartNoCheck`, `TestDelayedLastQueryStartsNoCheck`.
