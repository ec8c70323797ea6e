# K89: a bus stop merged or split rail stations

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** Two tram stops of one name, 380 m apart, became one tile and lost their track, because a bus stop of that name lay between them. Another bus stop split two platforms that were 40 m apart.

**Cause.** Stops were grouped by name before the trips were read, so a stop that no imported trip visits could found a station.

**Fix.** The visited stops are grouped first, and the others can only join a station. It costs nothing, and the imports of the New York and Barcelona feeds are unchanged.

**Failed attempt.** Naming a station by its lowest visited ID renamed its tile whenever a platform closed. Only the stops of other routes are now passed over.

**Test.** `TestStopsOfOtherRoutesDoNotMergeOrSplitStations`.
