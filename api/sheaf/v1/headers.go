// Package sheafv1 holds the messages and headers of the client API.
package sheafv1

// The HTTP headers, or gRPC metadata, that SheafService adds to its messages.
const (
	// ForwardHeader turns forwarding off, with one of the following two values.
	ForwardHeader = "Sheaf-Forward"
	// ForwardNever makes a node refuse a request for a tile that it does not own.
	ForwardNever = "never"
	// ForwardReplica is ForwardNever, except that a read with a session or allow_stale may be answered from a replica.
	ForwardReplica = "replica"
	// OwnerHeader holds the client address of the tile's owner, as far as the called node knows.
	OwnerHeader = "Sheaf-Owner"
	// EpochHeader holds that owner's epoch in decimal.
	EpochHeader = "Sheaf-Epoch"
	// WatchStartHeader holds the ReadClockResponse of the moment at which a watch started, as "process_id:clock_ms".
	WatchStartHeader = "Sheaf-Watch-Start"
	// NotOwnerHeader is "true" on an error that has WriteError's not_owner.
	NotOwnerHeader = "Sheaf-Not-Owner"
	// MinProducerStampHeader and ExpiryAgeHeader hold WriteError's min_producer_stamp and expiry_age_ms in decimal.
	MinProducerStampHeader = "Sheaf-Min-Producer-Stamp"
	ExpiryAgeHeader        = "Sheaf-Expiry-Age-Ms"
	// ForwardedClaimHeader is "true" on an error that has WriteError's forwarded_claim.
	ForwardedClaimHeader = "Sheaf-Forwarded-Claim"
	// ClusterIDHeader holds the node's percent-encoded cluster_id in a response. A node refuses a request in which it has another value.
	ClusterIDHeader = "Sheaf-Cluster-Id"
	// ClusterOriginHeader holds the cluster's random ID, which tells apart two clusters with one cluster_id. A node
	// sends it once a peer has confirmed its cluster state, and refuses a request in which it has another value.
	ClusterOriginHeader = "Sheaf-Cluster-Origin"
	// AdminRoleHeader is in the response of GetTopology once changes of the cluster need the role admin.
	AdminRoleHeader = "Sheaf-Admin-Role"
	// OutcomeHeader is OutcomeRefused on the error of a request that certainly had no effect.
	OutcomeHeader = "Sheaf-Outcome"
	// OutcomeRefused is the only value of OutcomeHeader.
	OutcomeRefused = "refused"
)
