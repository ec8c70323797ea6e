# K299: a transient refusal of one merged call failed the others

**Found by** an independent model-run test of the clients.

**Symptom.** At the memory limit, one absent key in 50 failed 19,886 of 20,000 valid deletes. After a failover, a refusing strip held the writes to a healthy one for 10 s.

**Cause.** The Go client separated the members of a merged request only after a permanent refusal. These two refusals are transient, and depend on one member.

**Fix.** Both now separate the members, behind a fence if an attempt may have committed. Other keys also pass a delete that waits for memory, as they pass a refusing strip.
No valid delete fails, and the slowest write to the healthy strip takes 0.33 s. The TypeScript client merges nothing.

**Rejected.** Separating after every refusal: an overload or a failover would multiply the requests to a tile that is recovering. Never merging two strips: only consecutive calls merge, so interleaved strips would merge nothing.

**Cost.** Separated calls take one request each.

**Test.** `TestTransientRefusalOfOneMemberFailsNoOther`.
