package producer

import (
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// RoutePrefix begins the name of a pseudo-producer whose receipts record where the sequences of a producer's claims are counted; see
// package claim. The table keeps these like IDs without an issue time, but under limits of their own, so they displace no such ID.
const RoutePrefix = "claim routes "

func isRouteName(name string) bool { return strings.HasPrefix(name, RoutePrefix) }

// HasIssueTime reports whether name has the form "@MILLISECONDS:NAME".
func HasIssueTime(name string) bool { return parseIssueTime(name) != 0 }

// HasRoutes reports whether the table has a name with RoutePrefix.
func (t *Table) HasRoutes() bool { return t.routes.Len() > 0 }

// FindNextReceipt returns the committed or pending receipt with the lowest sequence at or above sequence. It is the zero value for
// StatusNew and StatusDropped.
func (p *Producer) FindNextReceipt(sequence uint64) (Status, stored.Receipt) {
	status, receipt, pending := p.Classify(sequence)
	switch status {
	case StatusPending:
		receipt = pending.Receipt
	case StatusSkipped:
		index, _ := p.findReceipt(sequence)
		receipt = p.receipts[index].Receipt
	default:
	}
	return status, receipt
}
