# K562: a retry committed twice after `accept-data-loss`

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** A tile committed "free" on two replicas, and its neighbour then wrote "occupied". Both replicas lost their disks. After the acceptance, the retry of "free" committed again, and was agreed.

**Cause.** The write returns from the neighbour, but its receipt does not. A recreated log refuses earlier producers for that reason, and an accepted loss did not.

**Fix.** The epoch of the acceptance begins with ordinary `RecordForget`s that expire every issue time up to the present. Known producers go too, since their latest receipts may be the lost ones.

**Cost.** Each client renews its ID once, and a request that was in flight during the loss has an unknown outcome.

**Still open.** A forgotten ID without a timestamp, or with one above the watermark, would count as new, so those are kept. Refusing them needs the retry window and the new range of issue times of a recreation.
The controller grants that range, and an acceptance must also work without one. Each earlier change of those ranges has caused a loss ([K429](../claims/k429-added-tile-admits-forwarded-stamp.md)), so this was not tried.
A tile that has stopped for a neighbour's writes keeps its epoch, and expires nothing. That follows a restore of directories, whose procedure stops the clients.

**Tests.** `TestRetryAfterAnAcceptedLossIsRefused` and `accepted_loss_commits_retry_twice.py`, which is expected to fail with `--undated`.
