package agreement

// A read is unsettled only if the answer cannot be agreed without further waiting:
//
//   - Its timeout takes effect after the rounds of the same Flush. A node that was stalled then first uses the replies that have arrived.
//   - Its round continues while the caller waits for the confirmation of its own tile, which has no timeout. Two tiles of one node
//     are usually confirmed by the same reply of a backup.
//
// Neither delays an answer. P3 holds for a round of any duration (journal/decisions/read-timeouts.md).

// Extension keeps reads open beyond their timeout, until EndExtension.
type Extension struct {
	hasEnded     bool
	overdueReads []*read
}

// EndExtension lets the timeouts of the extension's reads take effect.
func (g *Engine) EndExtension(extension *Extension) {
	g.overdueReads = append(g.overdueReads, extension.overdueReads...)
	*extension = Extension{hasEnded: true}
}

func (r *read) handleTimeout() {
	if r.isOverdue = true; r.extension.hasEnded {
		g := r.endpoint.engine
		g.overdueReads = append(g.overdueReads, r)
	} else {
		r.extension.overdueReads = append(r.extension.overdueReads, r)
	}
}

// EndOverdueReads ends as unsettled the reads whose timeout has taken effect. It must follow Flush.
func (g *Engine) EndOverdueReads() {
	// A callback may end another extension.
	for index := 0; index < len(g.overdueReads); index++ {
		r := g.overdueReads[index]
		if r.done != nil {
			r.endUnsettled()
		}
		r.isOverdue = false
		r.releaseIfUnused()
	}
	clear(g.overdueReads)
	g.overdueReads = g.overdueReads[:0]
}
