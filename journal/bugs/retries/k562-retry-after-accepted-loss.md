# K562: a retry committed twice after `accept-data-loss`

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** A tile committed "free" on two replicas, and its neighbour then wrote "occupied". Both replicas lost their disks. After the acceptance, the retry of "free" committed again, and was agreed.

**Cause.** The write returns from the neighbour, but its receipt does not. A recreated log refuses earlier producers for that reason, and an accepted loss did not.

**Fix.** The epoch of the acceptance begins with ordinary `RecordForget`s that expire every issue time up to the present. Known producers go too, since their latest receipts may be the lost ones.

From cluster version 7 it also opens a *loss window* of 10 minutes, in which the tile refuses each new sequence of an ID without a timestamp. The remaining receipts still answer their retries.
The window has two records of its own. `RecordProducersLost`, which opens that of a recreated log, would also move the range of issue times, and cannot open a second window in one log.

**Cost.** Each client renews its ID once, and a request that was in flight during the loss has an unknown outcome. A program whose ID has no timestamp needs one with a timestamp to write during the window.
A change of owner within the window begins it again. The stored format has two more record types.

**Still open.** An ID with a timestamp above the watermark cannot be told from a new one. Refusing it needs the new range of issue times of a recreation.
The controller grants that range, and an acceptance must also work without one. Each earlier change of those ranges has caused a loss ([K429](../claims/k429-added-tile-admits-forwarded-stamp.md)), so this was not tried.
A refusal's advice can give such a timestamp with correct clocks, as at a tile with a reused name.

**Tests.** `TestRetryAfterAnAcceptedLossIsRefused`, `TestProducerWithoutAnIssueTimeIsRefusedForTheRetentionAfterAnAcceptedLoss` and `accepted_loss_commits_retry_twice.py`, which is expected to fail with `--ahead`.
