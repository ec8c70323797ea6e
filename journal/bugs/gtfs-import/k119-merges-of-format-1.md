# K119: `--extend` refused a merged topology of the first release

**Found by** a model-run check of K115's fix against the released programs.

**Symptom.** New York was imported by dc5f4d6 with 40 values of `--tiles` below its number of stations. `--extend` with the same feed refused 27 of the files, and that of 94a9312 refuses one.

**Cause.** Those files have no `stop_ids`, so `--extend` repeats the merges, shortest track first. The fix of K35 had changed track lengths, and with them the order. The fix of K115 can do the same.

**Fix.** Each track also has the length that dc5f4d6 computes, which only the repeated merges use. For 72 files of the two real feeds, the output and exit status now equal those of 94a9312.

**Limit.** New York with 128 tiles is still refused, as it is by 94a9312, and needs its `stop_ids` labels added. The cause was not examined.

**Cost.** One more search of a shape for each track. New York's import still takes 1.3 s.

**Test.** `TestExtensionRepeatsMergesWithTheTrackLengthsOfFormat1`, whose topology is the output of dc5f4d6.
