# Named tokens and the history of changes

## Problem

One write token served every gateway and every operator. In a trial, a gateway's token deleted a field on every tile in 0.11 s, and nothing recorded who had done it.

## Where a token is checked

Each node checks each request itself, also one that another node forwards, since nodes hold no token. Routes took their permission as an argument, so a new route got whatever its author copied.
They are now rows of one table, and an unlisted route is refused. The check of tiles is in an interceptor that reads the fields `tile` and `tiles`, so a handler cannot omit it.

| Option for a scope | Verdict |
|---|---|
| A set of tile IDs, compiled for each token and generation | 8,192 tokens times 20,000 tiles at each apply |
| Names and labels, compared at each request | Chosen. A write of a token with 100 tiles costs 160 ns and one allocation more (`BenchmarkScopeCheck`, on a busy host). Other tokens cost a nil check |

Surveys are shared between callers, so a limited token cannot have one of its own. The response is filtered instead. That left `SurveySubtree`, which a node calls with its client's token, and which the
client could call itself. A node therefore adds an HMAC under the cluster key. The same proof covers the client's address in a relayed command.
The dashboard would take a hidden overlap for an unsettled one, so the response names the scope, and the page leaves the others out.

## The token's text

A node that does not know a token cannot tell a revoked one from one that is newer than its state. Refusing both as `unauthenticated` would let one cut-off node stop a new gateway, which does not retry that code.
The text therefore names the cluster and the revision, and a node behind that revision answers `unavailable`. A first idea put the revision after the secret, outside the hash; a token with a changed last character would then have worked.

The caller draws the secret and sends its hash, which makes the command repeatable and keeps the secret from the nodes until its first use.

## Storage

Sections of the cluster state were whole in every delta. With 2,000 tokens that is about 150 kB for each move of a tile. Tokens and history are therefore incremental: an unchanged section is absent, and a
change of the tokens lists each survivor in one or two bytes. The randomized simulator compares all nodes at each revision; with the inheritance broken for one revision in seven, 3 or more of 200 seeds failed.

A revocation spread along the tree of revisions, which passes two failed nodes. Behind three levels of them, simulated idle nodes kept the token for 7.4 s. The command therefore pings every node that lacks it, which takes 3 ms.

A whole earlier topology takes 15 MB at 20,000 tiles. The history keeps reverse patches instead: 100 of them within 4 MiB.

## An upgraded cluster

Its directory has no `admin.token`.

| Option | Verdict |
|---|---|
| `write.token` stays admin until a node has `admin.sha256` | An operator who skips the step never notices that gateways can change the cluster |
| `finalize-upgrade` is refused without an admin token | Blocks the fixes that need the finalization |
| The authority signs the admin token | Needs no copy, but a second mechanism to replace it, and `authority.key` |
| The finalization ends the role, and nodes read a new `admin.sha256` while they run | Chosen. Whoever can write a machine's files can always get in again, and each refusal names the step |

The Go client would have picked a fresh `admin.token` that the previous release refuses. It uses that token only for calls that need it, and only once a node says that the cluster requires it.

## Snapshots

A restore that brought tokens back would revive every token revoked since the snapshot, and give production's tokens to a staging copy. A snapshot has neither tokens nor history. The cost is a new token for each client after a disaster.
A restore of directories still brings back the tokens of their time.
