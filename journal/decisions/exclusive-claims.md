# The oldest tile of a strip decides its claims

**Problem.** A precondition is local to its tile. Two tiles granted one block twice in 288 of 300 races.

| Option | Result |
|---|---|
| A majority of the strip's tiles | Two tiles have none that survives a cut, and it is a second consensus protocol. |
| The controller decides | Every claim of the cluster goes through one log, and needs the controller. |
| The first tile by name | An added tile takes over while the old one still decides. |
| A tile that the file names | The same for each edit. |
| The member that joined first | Changes only by its departure, which already stops its writes and passes on its cells. |

**Decision.** The last; package `core/claim` has the mechanism. `exclusive` cannot be changed, since tiles install a generation at different
times. On three real processes, each of 300 races had exactly one winner.

- The called tile's owner forwards, so clients of the previous release work, and a token limited to that tile suffices. It first asks whether
  the deciding owner answers, so that a cut-off side gets a refusal and not an unknown outcome. That costs a round trip.
- The deciding tile counts the producer's sequence. A client cannot withdraw a delayed copy at the called tile, so the deciding tile logs a
  failed precondition as a receipt. The Go client uses separate producers for each strip's claims.
- A departing tile passes its cells to a neighbour, which need not be its successor. The successor waits for [a view of that tile](../bugs/claims/k308-takeover-waits-for-every-tile.md). It lacks
  the receipts, so it refuses older producers as expired. A restore keeps each strip's deciding tile, which has them.
- A restore, an abandonment, a recreation and an accepted loss block conditional claims until `cluster reset-claims`. A timeout was rejected,
  because a train does not leave its block when a lease ends. The mark of a lost log would leave with its tile, so the cluster state notes the
  loss too, which blocks every strip that has had a takeover: its claims may have passed through that log. So does the abandonment of any
  member of such a strip. `accept-data-loss` notes the loss just after it takes effect, and only if a controller runs.

`sheaf verify` found two crashes that the tests had missed: a multiplexed claim whose two tiles were on one node, and the Go client
charging a claim's abandoned attempt to the tile's other writer.

**Retries after a takeover.** The first rule refused the producers that the successor did not know and whose stamp was before its clock. Black-box
tests broke it three ways: an ordinary write made the producer known, a client's clock was ahead, and a restore chose another tile.

| Option | Result |
|---|---|
| Replicate receipts with the strip | A hidden field in every read, watch, purge and snapshot. |
| A new range of stamps at each takeover | The cluster state must order the ranges of all tiles, and the successor's ordinary producers are refused too. |
| A name for each called tile, strip and takeover, and a claim's timestamp no earlier than its stamp | The cells carry the bound, also into a snapshot. |

The last was chosen. A client whose clock is ahead thus delays the purge of its claims' keys, as a node with that clock would.

After a takeover, other clients must take stamps above that bound, which gave their claims the same future timestamps (K223).

| Option | Result |
|---|---|
| Refuse a stamp that is far ahead | Not built. The deciding tile's clock may be the wrong one, and a client with a wrong clock could claim nothing. |
| Leave the timestamps of advised stamps alone | The next successor computes the same bound, and admits their retries (`takeovers-share-margin`). |
| The same, and the nth takeover adds n times 10 s to its bound | Chosen. The cell that caused the bound cannot be purged before its time, so every later bound is higher. No format changes. |

Only cells of the claim's own field count, because another field may be removed with the cell that caused the bound. With several exclusive
fields on a strip, the first claim of each other field therefore still gets the future timestamp: one key for each field.
