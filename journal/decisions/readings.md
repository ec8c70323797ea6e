# A reading is a write without a floor

**Problem.** A write superseded all that its tile held. On a `max` field, one tile's "free" therefore erased the other's "occupied" once
gossip had delivered it, and the example dispatcher said PROCEED. The merge rule only ever saw concurrent writes.

| Option | Result |
|---|---|
| One key for each tile, by convention | No merge rule, spread or conflict count across the tiles, and each reader must know the members. |
| A second register type | A second join, digest, purge, compression and snapshot conversion. |
| The same register, with a delta of one entry and no floor | The join already keeps the latest entry of each origin. No stored format changes. |

**Decision.** The third. `supersedes: own` changes only how a write builds its delta. A write with a precondition builds the old one.

What the simulator and the scenarios forced:

- A delete withdraws one reading. It sorts last under every merge rule, or `latest` would show "deleted" beside a live reading.
- A purge waited for a cell of deletes alone, so a withdrawn reading stayed for as long as another tile refreshed its own. The purge now
  sets the floor and keeps the live entries.
- A tile that joins a strip again has a new origin. Its next reading supersedes that of its former membership, which nobody else could.
- A result's `supersedes` no longer leads to every earlier write: another tile's conditional write may have removed the previous reading
  first. The snapshot checker took that for a loss in one seed, and now orders the readings of one origin by timestamp.

`spread` is computed when a cell is read, from the present maps, so a calibration changes it without a write.

**Not changed.** `topology generate` and the benchmark keep plain fields, so that their figures stay comparable. The tests keep the former
example as `test/testdata/topology.json`, because the previous release refuses the new properties.
