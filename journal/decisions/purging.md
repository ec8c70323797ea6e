# Purge with one watermark for each strip

## Problem

A register kept an entry for every tile that had written it, and a deleted key stayed for ever. To forget a delete, a tile must still recognize the deleted write
when it comes again from a late broadcast, an old log or a neighbour that was cut off.

## Options

| Option | Outcome |
|---|---|
| Expire deletes after a time | Lost. A longer partition brings values back. |
| A causal context of (tile, epoch, counter) for each strip, as in delta-state CRDTs (Almeida, Shoker and Baquero, arXiv 1603.01529) | Lost. On a strip of 1,000 tiles the context has 1,000 entries at each tile and in each comparison. Every entry would need a counter beside its timestamp, and format 1's entries have none. |
| Never show deletes, and leave them out of the digests | Lost. Reads, watches and preconditions use the versions of deletes, and equal digests would no longer prove that a neighbour has one. |
| One timestamp for each strip, below which a tile holds every write that is not dead | Chosen. |

The design asked for counters so that a far-future clock affects only the keys that it wrote. A watermark of timestamps keeps that property as long as no promise is far ahead. A promise
therefore follows the lower of two machines' clocks, and the far-future writes wait above it. Only two wrong clocks at once, on a tile's owner and a backup, raise a strip's
timestamps; that loses no write.

Safety uses no clock. A tile's timestamps are above its promise whatever its clock shows.

## Why a purge is a change of one cell

Raising a strip's watermark could drop all covered deletes at once. The two sides of an overlap would then differ in millions of cells for a moment, and start a range search.
A floor in the register makes each purge an ordinary step of the lattice, which the backlog, the broadcast and the watches already carry. It costs a second message for each delete, in batches.

## A tile that joins a strip

The others' watermarks may be above its clock, so its first write could be taken for dead. Making every tile wait for a neighbour would break P8 on a new cluster. The cluster state
instead lists the tiles that joined an existing strip, and only those wait.

## Failures on the way

- A write over a purged key left the floor out of its record. If the floor was learned and not yet logged, a failover showed the old delete beside the new write. The simulator found it in its first 800 seeds.
- A watermark waited for learned cells that nothing was going to log. It now asks for them.
- A cell that a dropped message had created stayed empty for ever. New cells now enter the queue of garbage.
- A removed strip that was added again had only founders. One of them still had the old watermark, and took the other's write for dead when that tile's clock was slow. The same held when
  all founders had left. After any removal every new membership is now a join, and tiles that have all joined inherit the highest earlier promise over the tree. Still open: a tile that
  returns after the strip was recreated without it brings the floors of the old strip, which can hide a write whose clock is behind the time of the removal.
- A key whose latest write came from a removed tile kept only superseded entries, so no tile purged it. The origin of the latest remaining entry now does.
- A watcher whose last view consisted only of joined updates on an empty node missed their purge.
