# K35: the GTFS import made short and duplicate tracks

**Found by** independent model-run tests of the operator's tools and of upgrades.

**Symptom.** A 400 m track got 15 m if its first trip ran against the shape, and 200 m if a ring's shape began on it.
`--extend` added a second track past a station that the feed had closed.

**Cause.** `cutByLocation` searched one lap in the shape's direction. Express runs were folded only onto the tracks of the same feed.

**Fix.** A trip takes the direction of its shape that fits all its stops best, and a ring has two laps. One pair of stops cannot
decide that, since a ring joins them both ways. `--extend` also folds a new track onto a chain of deployed overlaps, by the same rule of 20%.

**Failed attempt.** One direction for a whole trip shortened the tracks of a trip that turns back, as another independent model-run test showed, and an incomplete shape still did.
A part below 80% of its stations' distance is now rejected. The other direction is tried next, and then a straight line, which the import reports.
A third test then got the way round a ring for a trip that turns back, and detours on a shape that runs out and back. A part against the shape, or one that passes both stations within 100 m, now wins if it is a fifth shorter.
On the real feeds this changes one track: New York's Prince St to Canal St has 630 m instead of 1,063 m.

**Cost.** None. A deployed topology keeps its wrong lengths, because `--extend` changes no entry.

**Tests.** `internal/tooling/gtfs/track_test.go`.
