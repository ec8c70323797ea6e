package replication

import "fmt"

// DescribeRejoin returns "" if every placed replica is a verified voter of a committed epoch, and so holds all that had
// committed when the process started. Only then can the node stand in for another that stops.
func (h *Host) DescribeRejoin() string {
	var first *Log
	count := 0
	for _, l := range h.logs {
		if !l.isPlaced || l.hasRejoined() {
			continue
		}
		count++
		if first == nil {
			first = l
		}
	}
	if first == nil {
		return ""
	}
	return fmt.Sprintf("%d replicas do not count as current voters yet, such as that of tile %q", count, first.route.Tile)
}

func (l *Log) hasRejoined() bool {
	member := l.header.GetMember(l.host.self.Node)
	return member.IsVoter && member.Process == l.host.self && l.committedEpoch == l.header.Epoch && l.staged == nil
}
