# K80: distant backups were declared lost

**Found by** an independent model-run test of network faults.

**Symptom.** From round trips of 450 ms, an owner aborted and refused writes without any fault, whatever `--failure-timeout` was.

**Cause.** A suspected node had to answer within 400 ms. Under load a record also waited a round trip for one of two appends in flight, and then missed the commit timeout.

**Fix.** The wait is 1.5 times the [path delay](k78-distant-catch-up.md), up to 900 ms. Batches to a distant node leave every 100 ms without waiting for answers.

**A bug of that fix.** The longer wait began only with the next heartbeat, so with round trips above 270 ms an idle owner began to refuse writes up to 500 ms late (P5). It now probes such a backup every 100 ms without waiting
for answers. These arrive as often whatever the round trip, so 400 ms without one suffice. After a pause of the owner the whole wait applies, and the replies that the pause has delayed no longer reset the path delay.

**Cost.** Ten probes a second to each such backup's node. Round trips from 900 ms still permit no commit.

**Tests.** `TestDistantBackupsThatAnswerAreNotLost`, `TestIdleOwnerRefusesWritesOneSecondAfterLosingDistantBackups`, `TestPausedOwnerDoesNotLoseDistantBackups`.
