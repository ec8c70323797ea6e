package district

import (
	"cmp"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// Tiles of different generations can describe one subject: a strip is private at one and wide at another, or an overlap's name
// has passed to other tiles. The client has a single copy, so only the sender of the last snapshot may change it, and the
// subject is unsettled while another still has it. If the remaining sender is not that one, the call ends, and its client resumes.

// sender is the feed of a tile, or a wide strip with any of its sources.
type sender struct {
	feed  *feed
	strip *wideStrip
}

// subjectSenders holds the sender whose cells the client has, and the last other one.
type subjectSenders struct{ current, rival sender }

func (s sender) hasSubject(name string) bool {
	return s.strip != nil && len(s.strip.overlaps) > 0 || s.feed != nil && s.feed.overlaps[name] != nil
}

// admitEvent reports whether event may go to the client, and whether it must then be unsettled.
func (w *watch) admitEvent(from *feed, event *codec.WatchEvent) (isAdmitted, isContested bool, _ error) {
	name, next := event.Overlap.Name, sender{feed: from}
	if from.source != nil {
		name, next = topology.PrivatePrefix+from.source.name, sender{strip: from.source}
	}
	if name == "" {
		return true, false, nil
	}
	senders := w.sendersBySubject[name]
	if senders == nil {
		senders = &subjectSenders{current: next}
		w.sendersBySubject[name] = senders
	}
	isCurrentListed := senders.current != next && senders.current.hasSubject(name)
	switch {
	case senders.current == next:
	// Overlaps may rely on the copy of a wide strip that is still listed.
	case event.IsSnapshot && (senders.current.strip == nil || !isCurrentListed):
		senders.current, senders.rival = next, senders.current
	case !event.IsSnapshot && (isCurrentListed || !next.hasSubject(name)):
		senders.rival = next
		return false, false, nil
	default:
		message := "tiles of different generations have sent " + cmp.Or(from.labelEvent(*event).District.Strip, name) + "; resume the watch"
		return false, false, &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: message}
	}
	return true, senders.rival.hasSubject(name), nil
}
