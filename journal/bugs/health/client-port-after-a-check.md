# A blocked client port was found late after a health check

**Found by** a model-run stress of `TestUnhealthyMachinesCountAsFailed`.

**Symptom.** Under `client-port`, 11 of 21 runs had an outage of 1.03 to 1.08 s, against the documented 1 s. Another had 1.33 s, which exceeded the verifier's tolerance.

**Cause.** A node began no check for 1 s after the previous one. If that had ended just before the port failed, the port was tested about 0.75 s late.

**Fix.** Suspicions start a check 200 ms after one that took at most 90 ms and found nothing.

**Failed attempt.** Repeating every check early, except those of loss, made a watch on links near its timeout miss an agreement.

**Cost.** A node for which calls keep waiting tests its port about four times a second instead of once. After a longer check, such as one of loss or of the disk, the wait is still 1 s, so the outage can still exceed 1 s: [K169](k169-client-port-after-long-check.md).

**Test.** `TestClientPortThatFailsJustAfterACheckIsFoundInTime`.
