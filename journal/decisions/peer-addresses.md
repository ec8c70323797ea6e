# Peer addresses that change, and the source of packets

## Problem

Two nodes ran in two network namespaces, and a write had 20 s to succeed.

| network | dc5f4d6 | now |
|---|---|---|
| a running node's address and host record change | fails | works |
| each host loses its primary address, which the topology does not name | fails | works |
| a firewall admits UDP only from the topology's addresses, which are secondary | fails | works |
| names have both families, and the hosts have only IPv6 | fails | works |
| link-local addresses with a zone | fails, first in the client's URL | works |
| one node is behind address translation | works | works |

## A changed address

Silence was judged by session, so a peer's packets from its new address hid the loss of the old one. It is now judged by
source address. A peer that always answers from another address counts as silent, which costs a lookup every 2 s and no handshake.

Two options were rejected without being built:

- Follow the source of each authentic packet, as WireGuard does. The source may be an interface that no route reaches.
- Start a handshake after any silence. The last acknowledgement of an exchange is never answered, so idle links would do it constantly.

A peer whose source address changes while the topology's address for it is also wrong is still cut off.

## The source address

Binding the socket to `peer_address` would fail behind address translation and after a change of address. Asking whether the
address is local is a race, and `bind` gives the wrong answer under `ip_nonlocal_bind`. So each message names its source with
`IP_PKTINFO`. If the kernel refuses it and accepts the same message without one, the kernel chooses for the next second.
The retry has to come before the check for segmentation, because IPv6 reports both faults as `EINVAL`.

## Two families

Taking the resolver's first address would fix an IPv6-only sender, but not an IPv6-only receiver, and would move dual-stack
clusters to IPv6. The first initiation goes to IPv4 and retransmissions to both. On an IPv6-only host each handshake
therefore takes 10 ms longer and counts one `send_error`.
