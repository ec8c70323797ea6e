# Generated cities, backup placement and GTFS import

## The city

40,000 overlaps on 2,000 tiles is 40 overlaps at an average tile. Drawn at random they would form an
expander, which has no corridors, no districts to cut off and no slow mixing. So neighbours are chosen by
distance, and the remaining overlaps are parallel ones. With seed 1: 1,792 tiles have 7 to 10 neighbours,
36 hubs have 18 or 19, and 160 corridor tiles have 1 or 2; a tile has 1 to 224 overlaps (median 39);
λ₂ is 0.00197 and the diameter 110.

Offsets are differences of a random frame for each tile and strip, so they are nonzero and close by
construction.

## Backups

Taking the nearest machines would overload those in dense regions (not built). Machines are put on a ring
in Hilbert order, and a node chooses the least loaded of the two before and the two after. In the city
every node backs up exactly two others. The weakness: the curve's two ends, and its jumps between
corridors, give some nodes a distant backup.

## GTFS

Two feeds were used: Ferrocarrils de la Generalitat de Catalunya (2026) and the New York City subway (2018).

- **Express trips.** Joining consecutive stops gives overlaps between tiles that are kilometres apart, and
  loops that are not on the ground. A run is folded onto a chain of shorter tracks that is at most 20% longer.
  Barcelona goes from 110 station pairs to 96 overlaps (a forest), and New York from 569 to 504. The
  threshold is a guess and was not checked against a track map: a real chord that saves under a sixth of
  the distance is folded too.
- **Rings.** True distances cannot close around a ring. A modulus would fix that, but it belongs to a field,
  not to a line. So one overlap carries the jump, as a chainage equation does.
- **Shapes.** The nearest point of a shape is ambiguous where a ring passes its first station twice. Both ends
  of a track are matched together, with a small penalty on length. In New York 26 pairs have no shape.
- **Files as saved.** Rewriting the fixtures as spreadsheets and editors save them found four faults, now
  fixed: `1.0` was refused as a sequence number, CR line ends gave a message about a repeated column, an
  empty file was blamed on another file, and a long Korean name was cut inside a syllable. Semicolons and
  tabs are refused with the header quoted, since GTFS requires commas.
