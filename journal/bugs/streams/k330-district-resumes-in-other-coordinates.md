# K330: a resumed district mixed two tiles' coordinates

**Found by** an independent model-run test of recorded histories.

**Symptom.** A district was resumed with the same tiles in another order. Two trains at one position were then 2,000 apart in the agreed copy of a wide strip.

**Cause.** A wide strip is shown in the coordinates of its first tile in the request, and its digest did not depend on that tile.

**Fix.** The digest includes the tile's ID, so other coordinates get a snapshot. Sorting the tiles would have changed the coordinates of existing programs.

**Cost.** One snapshot of each wide strip when its source moves between the releases.

**Test.** `TestDistrictThatResumesInOtherCoordinatesGetsASnapshot`.
