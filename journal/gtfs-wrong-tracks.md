# The GTFS import made short and duplicate tracks

**Found by** independent model-run tests of the operator's tools and of upgrades.

**Symptom.** A 400 m track got 15 m if its first trip ran against the shape, and 200 m if a ring's shape began on it.
`--extend` added a second track past a station that the feed had closed.

**Cause.** `cutByLocation` searched one lap in the shape's direction. Express runs were folded only onto the tracks of the same feed.

**Fix.** A trip takes the direction of its shape that fits all its stops best, and a ring has two laps. One pair of stops cannot
decide that, since a ring joins them both ways. `--extend` also folds a new track onto a chain of deployed overlaps, by the same rule of 20%.

**Failed attempt.** One direction for a whole trip shortened the tracks of a trip that turns back, as another independent model-run test showed, and an incomplete shape still did.
A part below 80% of its stations' distance is now rejected. The other direction is tried next, and then a straight line, which the import reports.

**Cost.** None. A deployed topology keeps its wrong lengths, because `--extend` changes no entry.

**Tests.** `internal/tooling/gtfs/track_test.go`.
