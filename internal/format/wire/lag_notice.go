package wire

// TypeLagNotice needs version.LagNotices. It says that its sender runs, and is late in reading its datagrams. It has no reply.
//
//	| type: 1 |
const TypeLagNotice MessageType = 108
