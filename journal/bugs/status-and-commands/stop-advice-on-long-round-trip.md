# `--can-restart` refused a healthy cluster with long round trips

**Found by** an independent model-run test of networks.

**Symptom.** From round trips of 200 ms, `sheaf status --can-restart` always refused unless `--wait` was given. 94a9312 does the same.

**Cause.** The survey gave each backup the default 200 ms to answer.

**Fix.** `--can-restart` and `--can-stop` give it 1 s, like `--wait`. That exceeds every round trip that permits a commit.

**Cost.** Beside a frozen or unreachable node, the answer takes longer. Plain `sheaf status` still waits 200 ms, and so reports no redundancy on such links.

**Test.** `TestStopAdviceWaitsForALongRoundTrip`.
