# Clients judge a tile at a node

## Problem

Each client had its own rules for leaving a node, and each rule judged the node for all tiles or asked only one node.

| Bug | Rule that caused it |
|---|---|
| K187 | Go: after 1 s of failures, a tile went to whichever node answered the next topology request. After an outage of the client that was one node for all tiles. |
| K173 | TypeScript: `unavailable` for one tile penalised the URL for all. |
| K147 | Go had no rule for unconfirmed answers. An empty response did not show that it was one. |
| K176 | TypeScript: a successful probe moved a watch only at its next event, and expired first. |

## Decision

One state machine without I/O, `client/internal/routing` and `selector.ts`, with one table of cases. Calls only raise a doubt. The decision
takes the same probe at the other node and then at the present one. Only the lack of any answer counts against a node for all tiles.

| Option | Result |
|---|---|
| Leave after a second of failed or unconfirmed calls | Tried earlier ([K147](../bugs/clients-and-watches/k147-reads-at-cut-off-node.md)). Reads with a short timeout moved a healthy tile each second, and a tile left its only running replica. |
| Repeat the caller's read at another node | TypeScript did. It cannot probe for a writer, a watch needed a second mechanism, and a probe could fetch a whole page. |
| Probe only the other node | After an outage of the client every tile would move, since the first probe to succeed is always another node's. |
| `LocateTile` as the probe | A cut-off node answers it as well as any. |
| `ReadTile` with `probe`, at both nodes | Chosen. A node of 6f7d712 ignores the field and returns a page, which gives the same verdict. |

The clients differ in one input. The Go client is told of elections, so it waits at an unreachable owner; a gateway would slow its writes down. The TypeScript
client leaves at once. It also retries a failed call at another URL, and a success there counts like a probe.

The Go client no longer fetches the topology because nodes are unreachable. The node that serves a probe is asked for the tile's route and generation instead.
