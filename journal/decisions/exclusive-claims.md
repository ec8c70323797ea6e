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
- A departing tile passes its cells to a neighbour, which need not be its successor. The successor waits for a view of every member. It lacks
  the receipts, so it refuses older producers as expired.
- A restore, an abandonment, a recreation and an accepted loss block conditional claims until `cluster reset-claims`. A timeout was rejected,
  because a train does not leave its block when a lease ends. The mark of a lost log would leave with its tile, so the cluster state notes the
  loss too, and any takeover before the reset is then blocked. `accept-data-loss` notes it only once a controller runs.

`sheaf verify` found two crashes that the tests had missed: a multiplexed claim whose two tiles were on one node, and the Go client
charging a claim's abandoned attempt to the tile's other writer.

**Known edges.** None grants a key twice.

- A retry fails with `not_found` if the called tile has left the strip meanwhile, although the claim may have committed.
- After a restore the first tile by name decides. If that is another tile than before, it takes a retry for a new request.
- The successor's bound on producers uses its wall clock. If that is behind, a retry gets `failed_precondition` for its own claim.
