package tile

import (
	"maps"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// hiddenCells holds the committed parts of bulk messages that the section lacks. Most messages are joined before a write or
// a purge asks for a cell, so the parts of the latest one enter the map only then.
type hiddenCells struct {
	registers map[*section.Cell]cell.Register
	// parts belong to message, and are not in registers.
	parts   [][]section.Update
	message *bulkMessage
}

// addPart follows the commit of changes, a part of message.
func (h *hiddenCells) addPart(message *bulkMessage, changes []section.Update) {
	if h.message != message {
		h.indexParts()
	}
	for index := range changes {
		changes[index].Resolve()
	}
	h.parts, h.message = append(h.parts, changes), message
}

func (h *hiddenCells) indexParts() {
	for _, changes := range h.parts {
		if h.registers == nil {
			h.registers = map[*section.Cell]cell.Register{}
		}
		for _, change := range changes {
			h.registers[change.Cell] = cell.Join(h.registers[change.Cell], change.Register)
		}
	}
	h.parts, h.message = nil, nil
}

// getRegister returns the join of the parts' changes of c, or "".
func (h *hiddenCells) getRegister(c *section.Cell) cell.Register {
	if h.parts != nil {
		h.indexParts()
	}
	return h.registers[c]
}

// forgetParts follows the join of message.
func (h *hiddenCells) forgetParts(message *bulkMessage) {
	if h.message == message {
		h.parts, h.message = nil, nil
	}
}

// dropShownCells keeps the parts of a message that was dropped, until the neighbour has repeated them.
func (t *ownedTile) dropShownCells() {
	h := &t.hidden
	if len(t.bulkMessages) == 0 {
		h.indexParts()
	}
	maps.DeleteFunc(h.registers, func(c *section.Cell, hidden cell.Register) bool {
		update := section.Update{Cell: c, Register: hidden}
		return update.GetJoined() == c.Register()
	})
	if len(h.registers) == 0 {
		h.registers = nil
	}
}
