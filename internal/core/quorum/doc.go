// Package quorum holds the rules by which the voters of one log commit, lease, elect and may be stopped. They are pure
// functions of headers, answers and failure domains. Package replication sends the messages and keeps the timers.
//
// A log has two or three voters. A voter is verified while it runs with the nonce that the epoch's header lists, and so
// has forgotten nothing since that election.
//
//	commit     the owner and one verified voter on another machine              commit.go
//	lease      granted by a voter whose acknowledgement would commit            lease.go
//	election   two verified voters, or all voters, of each set in the header    ballot.go
//	members    one voter is added, removed or replaced in one epoch             members.go
//	stop       usable voters remain on two machines                             commit.go
//	groups     up to four voters in two sites, while the third is down          groups.go
//
// Two of at most three voters intersect every commit. So do all voters, in a replica that still has its disk, because at
// most one failure domain has a disk fault at a time.
package quorum
