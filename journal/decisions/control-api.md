# The server and the client under a changing topology

The server and the Go client assumed one topology for the life of a process. With a controller it changes up to four
times a second. The options below were compared by reasoning and by tests, not by timing.

## A request that was resolved against an old definition

Names are resolved outside the event loop, so a tile's definition can change before the request enters it.

| option | result |
|---|---|
| Resolve inside the event loop | Moves the decoding of every write into the one thread that limits a node. Rejected |
| Let the node refuse, and retry | In one batch a stale write is refused and the fresh one after it commits, so the retry overtakes it |
| Compare the definition where a stream chooses between the node and its relay | Chosen. A stale write opens the tile's queue, later ones join it, and the relay decodes them again. A local write pays one pointer comparison, and one map lookup in place of an index |

While a node compiles a tile's next definition it keeps serving the old one. A name that the old one lacks is then
refused as "not the owner", which every path already retries, and not as `not_found`.

A removed tile's entry points at the called node, which resolves the name and answers `not_found`. No waiting request or
forwarded watch needs a case of its own.

## How a client learns placements

A topology response has about 200 kB for a city. Fetching it, or even a delta, for each revision costs every client a call
four times a second while the balancer works. A client already holds `WatchOwners` to each replica of its tiles, and a move
always keeps two replicas. Those streams therefore carry the changed routes and the generation. In the end-to-end test a client follows four
moves, three of them to new replicas, with the one fetch that it made to connect.

## Commands

A command is a server stream, so the controller's node parses and checks a file once and then polls its own event loop. With repeated
unary calls, the client would send 8 MB for each poll or the node would cache it. The wait for every node is in the server, so other clients
and SIGHUP get it too. It skips a new tile with a replica on an unreachable node: otherwise a script that applies a file and then starts
the added node would wait for ever. For the same reason, a node that is cut off from its peers but whose client port answers counts as
unreachable once no node has taken the generation for 10 s.

## What the end-to-end tests found

- After a repair, the dead machine kept `redundancy_restored` false, and three such machines counted as a mass failure, which paused
  balancing for ever. Both now ignore a node without replicas.
- `--topology` gave the client a route for each tile, and the address of a removed node would have counted as a proxy. It now gives only seeds.
