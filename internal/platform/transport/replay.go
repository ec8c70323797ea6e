package transport

// replayWindowSize is how far a packet may be overtaken and still be accepted. Networks that honour
// DSCP let commit packets overtake gossip; this covers 100 ms at 40,000 packets per second.
const replayWindowSize = 4096

// replayWindow accepts each counter at most once. It is a ring of bits whose newest word is partly
// in use, so the ring has one word more than the window.
type replayWindow struct {
	highest uint32
	words   [replayWindowSize/64 + 1]uint64
}

// accept records counter and reports whether it is new. Call it only for an authentic packet.
func (w *replayWindow) accept(counter uint32) bool {
	const wordCount = uint32(len(w.words))
	if counter > w.highest {
		highestWord := w.highest / 64
		for step := range min(counter/64-highestWord, wordCount) {
			w.words[(highestWord+1+step)%wordCount] = 0
		}
		w.highest = counter
	} else if w.highest-counter >= replayWindowSize {
		return false
	}
	word, bit := &w.words[counter/64%wordCount], uint64(1)<<(counter%64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}
