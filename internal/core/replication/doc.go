// Package replication keeps each tile's log durable on two machines, and elects the tile's owner.
//
// A log is a byte stream of length-prefixed records, addressed by offset. It has three replicas, of which
// two or three are voters; groups.go has the exception while a site is down.
// Only the owner parses records. A Host holds the Log of each tile on its node, and
// one contact for each other node, so liveness and confirmations cost the same for one tile as for many.
//
// A process cannot tell that its disk is old, or that it has forgotten a promise. Each start therefore
// draws a nonce, an epoch's header lists the nonces of the voters that answered its election, and a voter
// is verified only while it runs with the listed nonce.
//
// Commit. A record commits when it is durable on the owner and on one other verified voter. If it misses
// commitTimeout, the owner aborts: it starts an epoch that ends the log at the commit offset. Each acknowledged
// append of a large record restarts that timeout.
//
// Election. A new owner, a restarted voter and a change of voters each need a new epoch. When owner A fails,
// and B and C have both probed it in vain:
//
//	B -> C  Query                 collects nonces, and asks whether C still follows an owner
//	C -> B  Answer                B and C are a verified majority; B durably fences itself for number n
//	B -> C  Query(n), Fetch       C durably fences itself, and so stops acknowledging A
//	C -> B  FetchReply            the part of C's log that B lacks
//	C -> B  Answer(fence n, log)  B adopts the greater log by (epoch, length), and fetches what it still lacks
//	                              B durably installs the header of epoch n
//	B -> C  Append(header)        C installs it
//	C -> B  AppendAck             the epoch commits; B serves once the lease that B and C gave A has ended
//
// Change of voters. One epoch adds, excludes or replaces a voter, and its header lists both sets. The change is
// complete once two verified voters of each set have stored that same epoch. Until then a candidate needs a quorum
// of both. To replace B with D, which has copied the log, A wins an election in which C and D answer, and then:
//
//	A -> B, C, D  Append(header)  the voters are A, C and D, the previous voters A, B and C, and A is a holder
//	C -> A        AppendAck       this completes the change, as would those of B and D together
//	A -> D        Append(header)  the completed header, without B
//
// Package quorum has the rules that decide whether the answers suffice, and which voters the epoch gets. min_epoch.go keeps
// a set of voters that has been replaced from electing.
//
// Invariants:
//
//  1. A replica takes an epoch only atomically with the whole log that the epoch began with.
//     Otherwise an almost empty replica would win the comparison of logs.
//  2. The fence is stored apart from the epoch, so a fenced empty replica does not win it either.
//  3. A replica's fence and epoch never fall, and its epoch's number never exceeds its fence's.
//  4. An acknowledgement or a fenced answer describes only what is already durable.
//  5. An owner sends a header only after its own disk has it.
//  6. While a change of voters is incomplete, nothing commits.
//  7. An owner confirms nothing until its present epoch, an abort's included, has committed.
//
// Log rewrites are ordinary records: the owner rewrites its live state into the log and then trims what came
// before. A lagging replica therefore needs no second transfer protocol (journal/decisions/log-snapshots.md).
package replication

import "fmt"

// assert stops the node if an invariant is broken.
func assert(holds bool, invariant string) {
	if !holds {
		panic(fmt.Errorf("replication: broken invariant: %s", invariant))
	}
}
