# K566: a district's overlap stayed agreed while its wide strip went back

**Found by** an independent model-run test of the clients, on real processes.

**Symptom.** Two regions were cut off from each other, and a client reached both. Its watch showed "occupied", moved to the other region's node, and showed "free" for 0.3 to 0.5 s with both the strip and the overlap agreed.

**Cause.** A node unsettles the overlaps that rely on a copy before it replaces that, but knows only its own stream. Both clients kept the last stream's overlaps agreed until their expiry when they moved, or replaced a late stream.

**Fix.** Before a stream's first snapshot of a strip, the clients unsettle each overlap that only an earlier stream has reported.
Unsettling at every new stream would be simpler, but a client also replaces healthy streams to follow a drifting clock.

**Cost.** Those overlaps are unsettled until their next event. A client does not know their strips, so any strip's snapshot counts.

**Test.** `moved_district_keeps_overlap_agreed.py`, with each client.
