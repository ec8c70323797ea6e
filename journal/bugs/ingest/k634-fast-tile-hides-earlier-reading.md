# K634: a tile's fast clock hides an earlier run's reading from `ingest`

**Found by** the model that fixed [K543](k543-reading-across-partition.md), by reading. It was then shown on real processes.

**Symptom.** As in K543, with the nodes' clocks 2 minutes ahead. The train keeps two readings, and its overlap is agreed with a conflict.

**Cause.** A later read takes a reading for an earlier run's only if its version is from before the command's start, with a margin of 30 s.

**Not fixed.** Two other criteria were rejected on reading, and not built:

- The observation's time says nothing for a recording, or for a feed without timestamps.
- A reading that stays unchanged between two reads may be another running command's train that stands still.

A reading does not name its writer. A restart after the cut deletes it, if the feed lists the train.

**Test.** `ingest_keeps_reading_across_cut.py --fast-clocks`, an expected failure.
