# Watches and logs at a new owner

## Resumed watches

One 400 ms pause of an owner with 300 watchers of 40,000 cells caused 16 to 36 failovers. Any write changes the digest, so every watch needed a snapshot from the new owner, which
then answered no probes and lost the tile too.

| Option | Outcome |
|---|---|
| A log offset in each event | Not built. It changes the API, and learned cells are shown before they have an offset. |
| Answer probes on another thread | Not built. The node would keep its tiles and still serve nobody. |
| Subtract the latest changes from the digest until it matches the watcher's | Chosen. It needs no new field. Own and learned changes are undone separately, because the log orders them differently. |
| Pace large snapshots to a million cells a second | Chosen for the rest: new watches, and those that saw learned cells which the new owner fetched in another order. |

The same pause now causes one failover, and no write above 300 ms, in one run on a busy machine. In that run only the watched tile writes.

## Loading before a planned change

A handover or a changed definition stopped a tile of a million cells for 1 to 2 s, while its log was loaded. The successor, or the owner under its new definition, now loads the committed
records first, with half of a core, and the election applies the rest. No write failed in three runs. A reload holds two copies of the tile for a few seconds.

Loading on a mere suspicion was rejected: busy machines suspect each other often, and each would add load to them. A failover instead loads the shortest log first.
It now also [loads after half of the failure timeout without a datagram](dense-failover.md), which is rare.

A reload can still delay writes. Timing the event loop showed that the new tenure was not the cause. The growing heap starts collections, and the tuner's change of GOMAXPROCS waited for one to end. That call now runs
outside the loop. The loop still assists the collector when it allocates.
