# K610: a write or claim that was given up replaced a later one

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** A tile accepted a loss while its neighbour was cut off. After `reset-claims`, a claim got the version of the lost one, which replaced it after the heal, agreed and without a conflict.

**Cause.** A claim's timestamp is at least its producer's issue time. [K564](../quorums/k564-lost-write-replaces-later-one.md) raises new timestamps only to the time of the acceptance.
A client's fast clock exceeds that, and so does the advice of a tile with a reused name, by up to 10 minutes.
A second independent test showed the same for an ordinary write, which inherits the timestamp of a value from a fast clock. The first fix had covered only claims, and this needed no partition.

**Fix.** During the loss window of [K562](../retries/k562-retry-after-accepted-loss.md), the tile refuses a shared strip's writes until it holds a view of each member.
It has then joined the lost writes, or stopped for them. After the window, its clock has passed every timestamp that was up to 10 minutes ahead.

**Cost.** For those 10 minutes, each new owner needs all tiles of a strip before it writes there, even with correct clocks, and even if the acceptance has ended a restored tile's wait for those tiles.

**Still open.** A timestamp over 10 minutes ahead outlasts the window. Below cluster version 7 no record has the window, so only the first owner waits.
An independent test at version 6 saw the wait end early in 2 of 17 runs without a further fault, and one lost write. A backup had probably won the election and handed the tile home; it did not repeat.
A wait without an end would cover the first case. It needs records of its own, and an absent tile would stop the strip's writes for good; it was not built.

**Tests.** `accepted_loss_reuses_claim_version.py` and `TestWriteAfterAnAcceptedLossWaitsForALostOneOfAFastClock`. `claim_after_loss_window` is expected to fail.
