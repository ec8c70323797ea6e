# K91: an extended import put a new station on the wrong side of its neighbour

**Found by** an independent model-run test of the clients and connectors.

**Symptom.** After `import-gtfs --extend` on a branched line, a train was agreed to be 1,943 m from the next station on the line strip, and 1,257 m on the border strip.

**Cause.** The new tile's offset came from the new import's chainages, with a sign taken from the two members nearest by air. Another import may walk each branch in either direction, so one comparison says nothing about another branch.

**Fix.** `extend_position.go` ignores the imported chainages. It measures along the track from the nearest deployed member, towards the deployed member at the track's other end, or else away from that member's neighbour. It costs nothing.

A review then found that every track counted as ascending if only one deployed station of the line remained in the feed: stations 1,600 m apart were 200 m apart on the strip.
The bearing to the nearest deployed station now gives the direction (`TestExtensionKeepsTheDirectionOfALineWithOneRemainingStation`).

**Limit.** A bearing is wrong if the line turns by over 90° between the two stations. `--extend` changes no deployed entry, so a station that was already mirrored needs its offsets corrected in the file.

**Test.** `TestExtensionKeepsTrackDistancesOnABranchedLine`, for 20 assignments of the IDs, of which 8 failed.
