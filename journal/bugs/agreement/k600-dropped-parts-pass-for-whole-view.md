# K600: a border that got a third tile was agreed with a part of a request

**Found by** an independent model-run test of [K239](../agreement/k239-successor-lacks-proof-of-border.md)'s fix, on real processes. 0971154d has it too, and that fix had extended it to failovers.

**Symptom.** B lost its replies to A, and its large appends for 1.2 s. A was then cut off, and C joined the strip. B-C was agreed with 15 to 132 of one request's 1,000 keys.

**Cause.** B had committed the first parts of a large message and dropped the rest. Only a join ended its belief that it held a whole view of A, and the parts were never joined.
The message's ID stood against that belief until A's next one, which brought nothing new. The reloaded log then showed the parts, and B proved them whole.

**Fix.** Any message whose cells are not joined at once ends the belief. Only matching digests restore it, in a message that is not older than the last one with cells.

**Cost.** If A becomes unreachable after such a message, a strip that gets a third tile waits for it, although the message may have brought nothing.

**Test.** `aborted_parts_pass_for_whole_view.py`, with and without `--failover`.
