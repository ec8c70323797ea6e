package wire

// TypeFence has no body. The controller sends it to a fenced node whose history lacks the revision in the datagram's header.
// It needs version.LostMachineFences.
const TypeFence MessageType = 49
