# `sheaf ingest gtfs-realtime` on real data, and the new parsers on untidy files

No whole capture that matches an available static feed could be obtained. The real input was five vehicles of the New York subway's feed of 25 February 2015, with its
NYCT extensions, from `samples/mta-trip-updates.json` of github.com/harrytruong/gtfs_realtime_json. The other feeds were derived from the real static feeds.

| Network | Feed | Placed | Skipped |
|---|---|---|---|
| New York, June 2018 | the five real vehicles | 4 | 1 at stop `140S`, which no trip of the static feed serves |
| New York | a vehicle at each stop time | 5,879 | 0 |
| New York | a vehicle at every seventh point of each route's shapes, with `--schedule` | 15,536 | 0 |
| Barcelona FGC, November 2026 | a vehicle at each stop time | 2,847 | 0 |
| Barcelona FGC | a vehicle at every seventh point of each route's shapes, with `--schedule` | 1,299 | 177 |

All 177 lie beyond the last served stop, since the shapes of L6, L8 and RL1 continue for up to 52 km. No point between two stops was outside its corridor, the rack railways' included.

The feed, a cursor file, a token file and a topology with the new properties were also rewritten as editors and exports do, in about 110 ways. None was misread. These were refused without their cause:

| Input | Before | Now |
|---|---|---|
| A JSON feed or a cursor file with a byte order mark | a protobuf syntax error | accepted |
| A feed that is gzip or HTML | `invalid wire-format data` | names the content type |
| A timestamp in milliseconds | `in the future` | also shows the expected Unix seconds |
| A token in UTF-16, as PowerShell's `>` writes it | `unavailable`, and advice to start a cluster | accepted |
| A token file of two lines, or an empty one | the same, or `file does not exist` | names the file and the defect |
