# K277: trains on another branch, far from their merged station, or on no line

**Found by** an independent model-run test of the feeds.

**Symptom.** A train on a curve appeared on the neighbouring branch. With merged stations, trains were up to 5,560 m off. After `--extend`, the deployed part of a route got no trains.

**Cause.** The nearest straight segment won, whatever the vehicle's stop and trip. Every stop of a tile, and every point beyond a terminus, had position 0. Strips with a `route_id` hid those of the same route without one.

**Fix.** The trip's path and the stop select the track. Otherwise a track counts as possible if its length allows the detour to the vehicle, and a vehicle with several possible tracks is skipped.
A merged stop is placed from `--schedule`, or skipped. A position continues beyond a terminus. Beside merged stations, one that understates the distance to its tile by over 150 m is skipped.
A merged tile whose stations have one name lists it twice, so that its label shows the merge. A strip without a `route_id` takes that of its route's other parts.

**What failed.** Branches were first defined by junctions. Two branches from a terminus form a plain path, so that missed them.

**Results.** A point every 150 m along each trip's shape, with one tile for each station. "Wrong" is a tile that is neither on nor next to the trip's way between its two stops.

| Network | The vehicle has | Wrong | Skipped |
|---|---|---|---|
| New York, 37,338 points | anything, before the fix | 415 | 0 |
| | coordinates | 131 | 588 |
| | and a `stop_id` | 44 | 231 |
| | and a trip in `--schedule` | 0 | 6 |
| Barcelona FGC, 38,316 points | coordinates | 0, as before | 75 |

**Cost.** Those skipped points. With 60 merged tiles, about 31% of New York's points and 12% of Barcelona's are skipped, against 3% and 1% before.

**The remaining guess.** A vehicle within 50 m of one segment still went there, although another branch's track was long enough to pass the same point. It is now skipped as ambiguous.
These are points every 50 m, once for each route and pair of stops. "Wrong" is now any tile that is not on the way between the two stops.

| Network | The vehicle has | Wrong, before and after | Skipped, before and after |
|---|---|---|---|
| New York, 36,019 points | coordinates | 128, 0 | 539, 981 |
| | and a `stop_id` | 51, 0 | 218, 390 |
| | and a trip in `--schedule` | 0, 0 | 1, 15 |
| Barcelona FGC, 25,519 points | coordinates | 0, 0 | 66, 147 |

With 2,000 tiles, four points of New York are on the next section of their own trip, as before. The cost is that a train on a straight track beside a curved one needs its next stop or its trip.

**What stays open.** Without shapes, the import takes each track for straight, so a train on a curved one looks exactly like a train on a segment that it crosses. Only a track's length can tell
that it may pass there. Skipping every point in the corridor of two branches would drop the stations near each junction.
A tile of an earlier import whose merged stations all have one name is recognised only with `--schedule`.

**Test.** `TestLocateKeepsAVehicleOnItsBranch`, `TestLocateSkipsAVehicleWhereItsTrackCrossesAnotherSegment`, `TestLocateMeasuresMergedStationsFromTheirTile`, `TestLocateMeasuresBeyondATerminus` and `TestLocateFindsThePartsOfARouteWithAndWithoutItsID`. `crossing_branch` in `test/knownbugs` is expected to fail.
