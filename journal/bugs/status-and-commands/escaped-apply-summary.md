# apply printed its summary in quotes, with an escaped newline

**Found by** an independent model-run test of the operator's commands, with an unreachable node.

**Symptom.** The summary of unreachable nodes had a literal `\n`.

**Cause.** A summary is escaped as one line, and this one had two.

**Fix.** It is one line.

**Cost.** None is known.

**Test.** `TestApplySummaryHasNoEscapedNewline`.
