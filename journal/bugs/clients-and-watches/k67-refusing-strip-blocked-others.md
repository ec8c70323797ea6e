# K67: a refusing strip held up a Go client's other strips

**Found by** an independent model-run test of the clients.

**Symptom.** With 1,000 requests a second for a strip that refused them, a write to a private strip took 4.8 s.

**Cause.** Each retry round gave the refused requests new sequences until a window was full. The queue's head then waited for that window, and everything behind it.

**Fix.** While a strip refuses writes, one request probes it. The others, and any request that shares a key with one of them, are held outside the queue without a sequence.
They return in call order when the probe ends, and at each retry round, which fails those that have expired.

**Cost.** The held requests leave one round trip after the strip accepts the probe.

**Test.** `TestBacklogOfARefusingStripDoesNotBlockOtherStrips`, and three more cases of `TestPipelinedWritesApplyOnceAndInOrderUnderFaults` for the order.
