# K273: `disagreements` names exact tiles, and misses a bias of half the modulus

**Found by** an independent model-run test of the fields.

**Symptom.** A tile whose dated reports arrived 500 ms late had a bias of 10 m, which `calibrate` applied. A tile in antiphase was unbiased.
One wrong reading on a wide strip named its tile. The default `sheaf dev` named up to three tiles for `occupancy`.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Pairs were chosen by arrival. | Dated readings are paired by `observedAtMs`. Up to 32 of a cell wait for the delayed tile. |
| The fit ignored the motion between the two readings of a pair. | The sampler reports velocity times skew as the drift. Only a mean above twice that shows a bias or a remainder. |
| A pair without a velocity counted as static, unless it was dated and 50 ms apart. A model-run test of the fix got a bias of 7.8 m after a rolling restart. | Dated pairs, and those that a new owner loads, count as motion above 10 ms until a next reading gives the velocity. At equal counts, the tile's report without a drift is used, so one restart hides no bias. |
| An undated reading counted as made at its write, so a gateway's delay of 500 ms was a bias of 10 m. | The drift of undated pairs is at least their mean motion in 500 ms or two reports, up to their mean difference. Traffic in both directions cancels in that mean. |
| Differences were averaged and fitted as real numbers. | The mean is taken on the half of the circle without a jump, and the fit unwraps the means from the largest group. |
| One reading counted once for each overlap of its strip. | A tile's count on one strip is its largest on any overlap. |
| With most overlaps exact the noise was 0, so any mean was significant. | An overlap that varies far more than the others must exceed four of its own standard errors. |
| Two trains of the demo wrote one key of `occupancy` from both sides of a border, so the tiles did differ. | Each train has its own key. |

`sheaf_tile_bias` had the same mistakes, and uses the same code now.

**Rejected by reasoning.** Interpolating the readings would invent differences for a value that jumps between reports. Giving an inconclusive overlap a tiny weight
would let it decide which end of a conclusive one is wrong, so it counts as agreeing or is left out.

**Cost.** A compared cell counts 208 bytes instead of 128, a bucket 120 instead of 48, and a waiting reading 136. A bias below twice the drift is undecided, which is 20 m for undated readings at 20 m/s in one direction, and so is one of stored readings after both tiles restart.

**Limit.** Undated readings of trains that all move one way carry no sign of a constant delay in a gateway, so one above 1 s or four reports looks like a bias.
Without that bound, any surplus of one direction would hide every bias. The four reports keep the verdict on a recording that is replayed at high speed.
An undated key that neither tile reports twice counts as static: a train that two exact tiles report 400 ms apart gives the same writes as a signal that one tile misreads.
A limit on that skew would make the verdict on static readings, such as those of `sheaf verify`, depend on the host's load. Up to 10 ms count as simultaneous.
`late_undated_readings_look_biased.py --long` and `single_undated_readings_look_biased.py` show the first two limits.

**Tests.** `bias_evidence_test.go`, `TestDelayedReadingsArePairedByObservation`, `TestDriftAccountsForMotionBetweenReadings`, `TestUndatedReadingsThatMoveOneWayMayDifferByADelay`, `late_undated_readings_look_biased.py`,
`TestLoadedReadingsMayDifferByMotionUntilTheNextReport`, `TestSimultaneousPairsDoNotHideTheMotionInOthers`, `TestDifferencesAreAveragedOnTheCircle` and `TestTrainsOfTheDefaultCityShareNoReading`.
