# K601: wide strips are unsettled until an upgrade from 6f7d712 is finalized

**Found by** an independent model-run review of the tests. It is open.

**Symptom.** `sheaf verify` with 6f7d712 as the previous release and no fault reports 93 violations of P8 in 20 s. P13 promises an upgrade under load.

**Cause.** It is the price of [K266](../agreement/k266-unfinalized-read-holds-part.md)'s fix. Cluster version 5 has no sequences, so nothing proves that a wide strip holds whole requests. That file lists the other answers that were tried.

**Why it is open.** The proof needs an encoding that 6f7d712 cannot read, and the cluster must be able to go back. A wait is better than the false `AGREED`.

**Test.** `wide_strip_at_version_5` in `test/knownbugs` is expected to fail.
