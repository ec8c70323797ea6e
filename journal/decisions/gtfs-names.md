# Stable names and silent misreads in the GTFS import

## Names

Stored data refers to names. Equal station names were numbered in order of `stop_id`, so another line could give `8-av` to
another station. Each route was left out of a feed in turn, and the result compared with the whole feed's.

| routes whose addition | New York, of 29: numbered | with IDs | Barcelona, of 20: both |
|---|---|---|---|
| gives a tile's name to another station | 12 | 0 | 0 |
| removes an overlap's name | 14 | 6 | 0 |
| removes a strip from a remaining overlap | 6 | 2 | 0 |
| changes an offset | 4 | 2 | 2 |

Appending the ID only to a repeated name was rejected: the first `8-av` would be renamed when the second appears. A suffix
from the coordinates was rejected because publishers correct them. Lower-casing IDs would make `a` and `A` collide.

The remaining six are local lines that put stations on a track which an express ran through, so its overlap is divided.
Folding an express only onto its own route's tracks would prevent that, but would bring back overlaps between distant tiles.

A line's chainage started far from the first tile of the whole network, so an unrelated station could reverse it. It now
depends on the line's own tiles.

Platforms that are joined by name have no ID in common. The shortest and then lowest ID names them, so that a newly numbered
platform does not. A new platform with an ID that sorts first still renames the tile.

## Misreads

- **A missing parent** is an error. Treating it as an implicit station would still split `A` from a mistyped `a`.
- **`shape_dist_traveled`** has no fixed unit, so it only selects the part of the shape, whose length is then measured. The first
  version accepted a point within 500 m of the station. With metres in one file and kilometres in the other, a test's 334 m track
  became 4 m. The tolerance is now half the distance between the stations, from 100 to 500 m. Neither real feed fills this column.
- **Quotes.** `LazyQuotes` for the whole file would let one unclosed quote consume the following stops, so only a line with a bare
  quote is parsed that way. An unquoted name that begins with a quote is still refused.
