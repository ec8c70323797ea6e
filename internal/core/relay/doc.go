// Package relay sends the datagrams between two nodes through a third site while their own link has failed. It lies
// below package link, so every protocol above sees only a short loss and then a longer round trip.
//
// A healthy path costs no message. When the link between the sites of A and B fails, in either direction:
//
//	A -> B        three datagrams, a timeout apart, with none from B in between: A checks its path
//	A -> B        PathProbe                  lost, or its reply is; a reply would end the check
//	A -> C -> B   PathProbe(IsRequest)       C is in a third site, and mostly shares tiles with A; B begins its own check
//	B -> C -> A   PathProbeReply             B runs, so the direct probes get one more timeout
//	A -> C -> B   every datagram for B       C is now A's relay, and a further probe makes it B's
//	A -> B        PathProbe                  four a second, until they have been answered for the hold time
//	A -> B        copies of the commit class  while those probes are answered
//
// The same silence starts a check while a relay is in use, which replaces a failed relay. A link that passes its checks
// but keeps causing them is compared with a relay for its loss. The probes of both have a budget for each site.
//
// Invariants:
//
//  1. A relay sends only directly, and only a TypeRelayDelivery, which nobody sends on. No datagram takes over two hops.
//  2. Each hop is charged to the budget of the datagram's class at the node that sends it (P6).
//  3. A path changes only between two calls of Route, so the link has charged the overhead of each datagram that gets it.
//
// The transport authenticates each hop, and admits only nodes of one cluster. A relay is thus trusted to name the source,
// as every node is trusted not to lie. Sessions from end to end are the rejected alternative (journal/decisions/relays.md).
package relay
