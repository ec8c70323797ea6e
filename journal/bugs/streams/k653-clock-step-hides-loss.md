# K653: a clock step hides an accepted loss from a label's stream

**Found by** an independent model-run test of K612's fix, on real processes. ee58b97b has it too. It is open.

**Symptom.** A tile gained a label and lost 10 writes. After the acceptance its owner's clock stepped 1 minute ahead. The label's consumer lacked those writes, and exited with a warning and status 0.

**Cause.** The owner orders the label and the loss by wall times, and the step dates the label after the loss.

**What was tried.** Reporting a gap for any earlier loss has no such case, but ended the streams of every label that the tile gained later. The log offset of the loss would order both, but a log rewrite restates that record at another offset.

**Test.** `clock_step_hides_loss_since_label.py` is expected to fail.
