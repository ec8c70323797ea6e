package agreement

// Reason tells why an overlap is unsettled. The numbers equal those of sheaf.v1.UnsettledReason.
type Reason uint8

// The reasons.
const (
	ReasonNone Reason = iota
	ReasonNeighbourUnreachable
	ReasonNeighbourRecovering
	ReasonBacklog
	ReasonTimeout
	ReasonTopologyMismatch
	ReasonLocalRead
	_ // only a client library reports that its node is unreachable
	ReasonOwnerUnconfirmed
)
