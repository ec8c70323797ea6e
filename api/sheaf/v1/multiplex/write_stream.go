package multiplex

// A write stream has a connection of its own, so that its backpressure delays no read. The client sends
// "GET WriteStreamPath" with its write token and "Upgrade: WriteStreamProtocol". After the status 101,
// the two directions carry the messages of the WriteStream method, each behind gRPC's prefix:
//
//	| 0: 1 byte | length: 4 bytes, big-endian | WriteRequest or WriteResponse |
//
// The node closes the connection after a malformed prefix, and when it shuts down.
const (
	// WriteStreamPath is the URL path of the upgrade request.
	WriteStreamPath = "/write-stream"
	// WriteStreamProtocol is the value of its Upgrade header.
	WriteStreamProtocol = "sheaf-write-stream/1"
	// MessagePrefixBytes is the size of the prefix.
	MessagePrefixBytes = 5
)
