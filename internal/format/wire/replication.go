package wire

// Query asks a backup for its replica's state. With an incarnation, it first asks for a fence.
//
//	| type: 1 | Incarnation: v | Nonce: 8 | Generation: v, optional |
type Query struct {
	Fence
	// Generation is that of the owner's topology if it replaces a backup, and otherwise 0.
	Generation uint64
}

// Append appends the encoding of m.
func (m *Query) Append(buffer []byte) []byte {
	return appendVarints(m.append(append(buffer, byte(TypeQuery))), m.Generation)
}

// Decode reads a message without its type byte.
func (m *Query) Decode(body []byte) error {
	d := decoder{input: body}
	*m = Query{d.readFence(), d.readOptionalVarint()}
	return d.err
}

// QueryReply describes the durable state of a replica. It also rejects an Append below the fence.
//
//	| type: 1 | Request | Fence | LogHeader | Retention | End: v | MinGeneration: v, optional |
type QueryReply struct {
	// Request echoes the incarnation and nonce that the owner sent.
	Request Fence
	Fence   Fence
	Log     LogState
	// MinGeneration is the lowest generation under which the owner may rely on this reply.
	MinGeneration uint64
}

// Append appends the encoding of m.
func (m *QueryReply) Append(buffer []byte) []byte {
	buffer = m.Fence.append(m.Request.append(append(buffer, byte(TypeQueryReply))))
	return appendVarints(m.Log.append(m.Log.Header.append(buffer)), m.Log.End, m.MinGeneration)
}

// Decode reads a message without its type byte.
func (m *QueryReply) Decode(body []byte) error {
	d := decoder{input: body}
	*m = QueryReply{d.readFence(), d.readFence(), LogState{d.readLogHeader(), d.readRetention(), d.readVarint()}, d.readOptionalVarint()}
	if m.Log.SnapshotEnd > m.Log.End {
		d.fail()
	}
	return d.err
}

// Fetch asks for a fenced replica's bytes from Offset, or returns them. A reply without Data means
// that the replica no longer has them in Epoch.
//
//	| type: 1 | Request | Epoch | Offset: v | Data ...
type Fetch struct {
	Request Fence
	Epoch   Epoch
	Offset  uint64
	Data    []byte
}

// Append appends the encoding of m as a TypeFetch or a TypeFetchReply.
func (m *Fetch) Append(buffer []byte, messageType MessageType) []byte {
	buffer = m.Epoch.append(m.Request.append(append(buffer, byte(messageType))))
	return append(appendVarints(buffer, m.Offset), m.Data...)
}

// Decode reads a message without its type byte.
func (m *Fetch) Decode(body []byte) error {
	d := decoder{input: body}
	*m = Fetch{d.readFence(), d.readEpoch(), d.readVarint(), d.readRest()}
	return d.err
}

// Append carries log bytes to a backup. Without Data it is a heartbeat.
//
//	| type: 1 | flags: 1 | LogHeader or only its Epoch | Stamp: 8 | Retention | Offset: v | Data ...
type Append struct {
	// Header holds only the epoch unless HasHeader is set.
	HasHeader bool
	// IsRelease tells a former backup to drop its replica.
	IsRelease bool
	Header    LogHeader
	// Stamp is the owner's node time, made unique. It orders acknowledgements and times them.
	Stamp uint64
	Retention
	Offset uint64
	Data   []byte
}

// Append appends the encoding of m.
func (m *Append) Append(buffer []byte) []byte {
	buffer = appendFlags(append(buffer, byte(TypeAppend)), m.HasHeader, m.IsRelease)
	if m.HasHeader {
		buffer = m.Header.append(buffer)
	} else {
		buffer = m.Header.Epoch.append(buffer)
	}
	return append(appendVarints(m.append(appendFixed(buffer, m.Stamp)), m.Offset), m.Data...)
}

// Decode reads a message without its type byte.
func (m *Append) Decode(body []byte) error {
	d := decoder{input: body}
	d.readFlags(&m.HasHeader, &m.IsRelease)
	if m.HasHeader {
		m.Header = d.readLogHeader()
	} else {
		m.Header = LogHeader{Epoch: d.readEpoch()}
	}
	m.Stamp, m.Retention, m.Offset, m.Data = d.readFixed(), d.readRetention(), d.readVarint(), d.readRest()
	return d.err
}

// AppendAck answers an Append once the backup's disk has caught up with it.
//
//	| type: 1 | flags: 1 | Epoch | Stamp: 8 | Next: v |
type AppendAck struct {
	// NeedsHeader means that the backup does not know the epoch; Next is then meaningless.
	NeedsHeader bool
	// IsInstalled means that the backup durably holds Epoch and the log up to Next. Otherwise it
	// holds those bytes in memory only, until it has all that the epoch began with.
	IsInstalled bool
	// HasGap means that the Append began after Next and was dropped.
	HasGap bool
	Epoch  Epoch
	Stamp  uint64
	Next   uint64
}

// Append appends the encoding of m.
func (m *AppendAck) Append(buffer []byte) []byte {
	buffer = appendFlags(append(buffer, byte(TypeAppendAck)), m.NeedsHeader, m.IsInstalled, m.HasGap)
	return appendVarints(appendFixed(m.Epoch.append(buffer), m.Stamp), m.Next)
}

// Decode reads a message without its type byte.
func (m *AppendAck) Decode(body []byte) error {
	d := decoder{input: body}
	d.readFlags(&m.NeedsHeader, &m.IsInstalled, &m.HasGap)
	m.Epoch, m.Stamp, m.Next = d.readEpoch(), d.readFixed(), d.readVarint()
	return d.err
}
