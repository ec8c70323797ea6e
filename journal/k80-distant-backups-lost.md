# K80: distant backups were declared lost

**Found by** a tester of network faults.

**Symptom.** From round trips of 450 ms, an owner aborted and refused writes without any fault, whatever `--failure-timeout` was.

**Cause.** A suspected node had to answer within 400 ms. Under load a record also waited a round trip for one of two appends in flight, and then missed the commit timeout.

**Fix.** The wait is 1.5 times the [path delay](k78-distant-catch-up.md), up to 900 ms. Batches to a distant node leave every 100 ms without waiting for answers.

**Cost.** With round trips above 270 ms, an idle owner begins to refuse writes up to 500 ms later after both backups have failed. Round trips from 900 ms still permit no commit.

**Tests.** `TestDistantBackupsThatAnswerAreNotLost`.
