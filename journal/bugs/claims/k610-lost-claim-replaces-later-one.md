# K610: a claim that was given up replaced a later one

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** A tile accepted a loss while its neighbour was cut off. After `reset-claims`, a claim got the version of the lost one, which replaced it after the heal, agreed and without a conflict.

**Cause.** A claim's timestamp is at least its producer's issue time. [K564](../quorums/k564-lost-write-replaces-later-one.md) raises new timestamps only to the time of the acceptance.
A client's fast clock exceeds that, and so does the advice of a tile with a reused name, by up to 10 minutes.

**Fix.** During the loss window of [K562](../retries/k562-retry-after-accepted-loss.md), the deciding tile refuses a strip's claims until it holds a view of each member.
It has then joined the lost claims, or stopped for them. After the window, its clock has passed every timestamp that was up to 10 minutes ahead.

**Cost.** For those 10 minutes, each new owner needs all tiles of a strip before it grants a claim there.

**Still open.** A timestamp over 10 minutes ahead outlasts the window. Below cluster version 7 no record has the window, so only the first owner waits.
A wait without an end would cover the first case. It needs records of its own, and an absent tile would stop the strip's claims for good; it was not built.

**Tests.** `accepted_loss_reuses_claim_version.py`. `claim_after_loss_window` is expected to fail.
