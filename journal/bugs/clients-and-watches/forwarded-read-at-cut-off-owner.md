# A forwarded read waited 2.7 s for a cut-off owner

**Found by** an independent model-run test of forwarding.

**Symptom.** With a tile's replicas cut off from each other, a read at another node failed after 2.7 s, and later ones after 1.8 s. The manual promises a wait of 1 s.

**Cause.** Such an owner takes 0.9 s to answer that it cannot confirm its ownership. The wait for a successor began only then, and each repeated attempt ran to its end, because the owner answers probes.

**Fix.** Once an owner has answered that it is unavailable, further attempts at it end at the read's deadline, with that answer.

**Cost.** A large read at an owner that recovers just before that deadline fails too.

**Test.** `TestReadAtAnUnconfirmedOwnerEndsAtTheOwnerTimeout`.
