# K115: a track was shorter than the distance of its stations

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** New York's `86-st_Q04--96-st_Q05` had 711 m, although its stations are 815 m apart. The two tiles' positions were therefore mapped with an error of 103 m.

**Cause.** Every shape of the line ends 103 m before 96 St. The import took the shape's last point for the station, and rejects only a part below 80% of the stations' distance.

**Fix.** A part that stops at an end of its shape continues in a straight line until it is level with the station. The track now has 814 m.
No other track of New York changes, and three at termini of Barcelona's FGC grow by 6 to 43 m.

**Limits.** A part that the feed delimits with `shape_dist_traveled` is taken as given. A deployed topology keeps its lengths, because `--extend` changes no entry.

**Cost.** None.

**Test.** `TestTrackReachesAStationBeyondTheEndOfItsShape`.
