package cell

import "strings"

// arenaChunkBytes holds about 100 typical registers, and bounds what one of them keeps alive.
const arenaChunkBytes = 4 << 10

// Arena makes short-lived registers with one allocation for many. The zero value is ready to use.
type Arena struct{ chunk strings.Builder }

// CopyRegister returns a register with the given encoding, which it does not validate.
func (a *Arena) CopyRegister(encoding []byte) Register {
	if len(encoding) > arenaChunkBytes/4 {
		return Register(encoding)
	}
	if a.chunk.Cap()-a.chunk.Len() < len(encoding) {
		a.chunk.Reset()
		a.chunk.Grow(arenaChunkBytes)
	}
	start := a.chunk.Len()
	a.chunk.Write(encoding)
	return Register(a.chunk.String()[start:])
}
