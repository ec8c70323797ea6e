package multiplex

// ChangesField is a further field of the WatchResponse of a watch with DeltaFlag. It holds agreed events with a residual
// of 0, each of which follows the content of a slot and replaces its version and digest. A small change takes about 30 bytes
// instead of 120 (journal/decisions/rush-hour.md). "v" is a varint, "z" a signed one, and "bytes" has its length first.
//
//	event    | slot and age, as in HeartbeatsField | version less the slot's: v | digest: 8, little-endian | cell count: v | cell ...
//	cell     | CellWhole: 1 | the field sheaf.v1.WatchEvent.cells, with its tag |, or
//	         | header: 1 | strip: bytes | origin: bytes | field: bytes | shared: v | rest of the key: bytes | timestamp: z | value
//	header   has a CellInteger, CellNumber or CellText, the flags of the names that are present, and a field slot from FieldSlotShift on.
//	value    | integer: z | overlap value less that: z |, or | number: 8, little-endian |, or | text: bytes |
//
// An absent strip or origin is the last one that the event's slot has had since EventSlotField, and an absent field the last one of
// its field slot. shared is the length of the prefix that the key shares with the previous one, and timestamp the difference from the
// previous one. Those two are "" and 0 at the start of each response, and a whole cell changes neither.
const ChangesField = 1002

// The parts of a cell's header in ChangesField.
const (
	CellWhole = iota
	CellInteger
	CellNumber
	CellText
	CellKindMask = 3

	HasStripFlag  = 1 << 2
	HasOriginFlag = 1 << 3
	HasFieldFlag  = 1 << 4

	FieldSlotShift = 5
	FieldSlotCount = 1 << (8 - FieldSlotShift)
)
