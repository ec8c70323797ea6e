package node

import "time"

// ReportLag takes the time for which the driver has left datagrams unread, or has been late for Output.Deadline. It may be
// called between any two inputs. If it returns true, the driver should send the result of TakeDatagrams at once.
func (n *Node) ReportLag(lag time.Duration) (isAnnounced bool) {
	n.link.RecordLag(lag)
	return n.err == nil && n.host.ReportLag(lag)
}

// ReportRequestDelay takes the time for which a client's request has waited for the event loop, if that shows an overload.
func (n *Node) ReportRequestDelay(delay time.Duration) {
	if n.err == nil {
		n.host.ReportRequestDelay(delay)
	}
}
