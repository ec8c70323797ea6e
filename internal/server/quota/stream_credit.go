package quota

// net/http returns a stream's flow-control credit as soon as the handler has read the bytes. A handler could therefore slow its client
// only by not reading, which leaves a whole window of requests waiting. BufferMeter withholds the credit instead, so the handler may read on.

import "encoding/binary"

const windowUpdateBytes = frameHeaderBytes + incrementBytes

type streamCredit struct {
	mustWithhold  func() bool
	withheldBytes uint32
}

// ControlCredit withholds the WINDOW_UPDATE frames of an HTTP/2 stream while mustWithhold returns true, until end is called. Their
// credit follows the next DATA frame of the stream for which it returns false, so the caller must write one after each such change.
func (m *BufferMeter) ControlCredit(id uint32, mustWithhold func() bool) (end func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.streamCredits[id] = &streamCredit{mustWithhold: mustWithhold}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.streamCredits, id)
	}
}

// outputEdit is the data of one Write with some frames removed or added.
type outputEdit struct {
	data []byte
	// edited replaces data[:copiedBytes]. Both are empty without an edit.
	edited      []byte
	copiedBytes int
}

// replaceRange takes ranges of data in rising order.
func (e *outputEdit) replaceRange(start, end int, replacement []byte) {
	e.edited, e.copiedBytes = append(append(e.edited, e.data[e.copiedBytes:start]...), replacement...), end
}

func (e *outputEdit) getResult() []byte {
	if e.copiedBytes == 0 {
		return e.data
	}
	return append(e.edited, e.data[e.copiedBytes:]...)
}

// editCredit takes the sent frame that ends at the offset frameEnd of edit.data.
func (m *BufferMeter) editCredit(edit *outputEdit, frameEnd int) {
	frameType, id := m.output.start[3], m.output.getStreamID()
	if id == 0 || frameType != frameWindowUpdate && frameType != frameData {
		return
	}
	m.mutex.Lock()
	credit := m.streamCredits[id]
	m.mutex.Unlock()
	switch {
	case credit == nil:
	// The start of a frame may have left with the previous write. Its credit is then granted.
	case frameType == frameWindowUpdate && frameEnd >= windowUpdateBytes && credit.mustWithhold():
		credit.withheldBytes += binary.BigEndian.Uint32(m.output.start[frameHeaderBytes:])
		edit.replaceRange(frameEnd-windowUpdateBytes, frameEnd, nil)
	case frameType == frameData && credit.withheldBytes > 0 && !credit.mustWithhold():
		header := binary.BigEndian.AppendUint32([]byte{0, 0, incrementBytes, frameWindowUpdate, 0}, id)
		edit.replaceRange(frameEnd, frameEnd, binary.BigEndian.AppendUint32(header, credit.withheldBytes))
		credit.withheldBytes = 0
	}
}
