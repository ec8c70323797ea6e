# A name belongs to the process at its listed address (K177)

## Problem

A backup that was started on other hosts by the renumbering procedure dialed the stored addresses, which were those of the running cluster.
It has that cluster's origin, names and credentials, and the latest handshake won a name. In a model-run test the original lost 218 of 1,097 acknowledged writes.
The same happened without renumbering, since a node listens on every interface. The copy also gave its clients the original's routes, and forwarded calls there.

## Decision

Both sides check, because either may run the previous release or have a wrong file.

- **The original** sends a handshake's response to the address that it lists for the name, not to the source. Only the process there can finish the handshake.
- **A node that its file moves** gets the file's addresses in every topology that it installs. It listens on, dials and gives out no stored one.
- **A node that cannot show that it is at its address** refuses client calls until a peer has given it a session. If only some nodes have moved, that must be one of the others.
  Until the finalization it also starts no handshake, and asks its peers to dial it.
- `apply` compares a random process ID at a node's old and new address. The copy had answered the check of the new one.

| Option | Result |
|---|---|
| Give the name away once its holder is silent | It fails whenever the original restarts a node. It remains only as a further condition on the exceptions below. |
| Refuse an unlisted source, and dial back | Two nodes behind address translation refuse each other for ever. Answering at the listed address needs no second handshake, and works with an initiator of the previous release. |
| Put the sender's address in the handshake | The certificate is the last field and has no length, so the previous release would reject it. |
| Draw a new origin when a node moves | A node of a renumbered cluster would have to agree on it with the others before they can talk. |
| Tell the copy that it is refused | A Noise state writes one message, so a holder behind address translation would get the refusal in place of its response. A stale node could also stop a renumbered cluster. |
| Always treat a later file as a move | A node that restarts with a staged or a wrong file would leave its cluster. It stays if the host still has the stored address, and the file names another host or the host's record names this very directory. |

## Exceptions

A process at an unlisted address gets the name after 500 ms without an answer from the listed one, if it has no gap that the judge lacks. A copy that has had a controller always has one.

| Sender | Why it is needed |
|---|---|
| confirmed, with a later generation | The judge was down while its peers moved. |
| confirmed, while the judge cannot resolve its name | A restart during a DNS outage. |
| started empty at its file's address, while there is no controller or only two machines | The new address cannot be committed without it. |
| an earlier generation, on the listed host | It was down while its port changed. |

The first version allowed the third only for two machines. The reproduction of K54, a replaced machine after a power cut of three, needs it too.

## Cost

A restart at a listed address sends the same packets as before. A node that is stopped and moved with its directory joins only after the `apply`, or once its peers have the new file and [lack a controller](../bugs/identity-and-addresses/k443-copy-at-an-unapplied-address.md).
A peer whose DNS record changes is accepted when the judge resolves the new one, and no longer at its first packet.
A node that has missed the renumbering of all its peers and a restart of the whole cluster needs the new file, because they look like a renumbered copy.
Its status advised `declare-lost` (K209). It now names the refused caller and asks for the file, but only while the node reaches no other machine, so that a copy cannot make a serving node unready.

## Not covered

- A copy that really runs at the original's addresses, while that is down, is a restore.
- A client that is given one of the original's addresses as a seed calls the original.
- A copy that runs the previous release can still take a name at a node of the previous release, and pass its clients on to the original.
- The simulator has no addresses. `name_holder_test.go` runs the handshakes in memory, and `test/copy_test.go` runs real processes.
  Ten further variants ran once on five hosts each: the old, a partly renumbered, an unraised and an older file; three of five directories; the original's identity and records; an original that was down or ran the previous release. None lost, gained or misrouted a write.
