# sheaf bench did not check its timed reads

**Found by** a model-run review of the limits that the journal admits.

**Symptom.** A wrong value in a timed read was no violation.

**Cause.** The [load generator](../../decisions/load-generator.md) skipped the cells of every timed read, because decoding them took a quarter of its CPU.

**Fix.** One response in 64 keeps its cells. Each is checked against the merge rule, and the values of an agreed read against the writes, as those of watch events are.

**Limit.** It does not check that a read is fresh. `sheaf verify` does.

**Cost.** The generator decodes the cells of one response in 64.

**Test.** `TestWrongValueInTheTimedReadsIsAViolation`.
