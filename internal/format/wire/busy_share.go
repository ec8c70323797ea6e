package wire

// TypeBusyShare needs version.BusyShares. It tells the other replicas of its sender's tiles how busy that machine is, so that they
// divide the tiles of a failed owner accordingly. It has no reply.
//
//	| type: 1 | percent: 1 |
const TypeBusyShare MessageType = 120
