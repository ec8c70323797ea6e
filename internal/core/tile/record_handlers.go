package tile

import (
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// recordHandlers applies what a record holds besides its cells, when a log is loaded.
var recordHandlers = [math.MaxUint8 + 1]func(*tileContent, *stored.Record){
	stored.RecordWrite:           (*tileContent).loadProducerRecord,
	stored.RecordReceipts:        (*tileContent).loadProducerRecord,
	stored.RecordForget:          (*tileContent).loadProducerRecord,
	stored.RecordRetryWindowEnd:  (*tileContent).loadProducerRecord,
	stored.RecordProducersLost:   (*tileContent).loadProducerRecord,
	stored.RecordLossWindowStart: (*tileContent).loadProducerRecord,
	stored.RecordLossWindowEnd:   (*tileContent).loadProducerRecord,
	stored.RecordAges:            (*tileContent).loadAges,
	stored.RecordChangeLease:     (*tileContent).loadChangeLease,
	stored.RecordExpiries:        (*tileContent).loadExpiryNotices,
	stored.RecordTakeover:        (*tileContent).loadClaimRecord,
	stored.RecordClaimsLost:      (*tileContent).loadClaimRecord,
	stored.RecordLossAccepted:    (*tileContent).loadAcceptedLoss,
	stored.RecordOpen:            forStrip((*tileContent).loadMarker),
	stored.RecordOpenTowards:     forStrip((*tileContent).loadMarker),
	stored.RecordSeal:            forStrip((*tileContent).loadMarker),
	stored.RecordWholeView:       forStrip((*tileContent).loadWholeView),
	stored.RecordWatermark:       forStrip((*tileContent).loadWatermark),
	stored.RecordJoin:            forStrip((*tileContent).loadWatermark),
}

func (c *tileContent) loadRecord(record *stored.Record) {
	c.restoreSummary.ApplyRecord(record)
	if handler := recordHandlers[record.Type]; handler != nil {
		handler(c, record)
	}
}

// forStrip resolves record.Strip for handler, and ignores the record of a strip that the topology has removed.
func forStrip(handler func(*tileContent, *section.Strip, *stored.Record)) func(*tileContent, *stored.Record) {
	return func(c *tileContent, record *stored.Record) {
		if strip := c.section.StripsByStoredID[record.Strip]; strip != nil {
			handler(c, strip, record)
		}
	}
}

func (c *tileContent) loadProducerRecord(record *stored.Record) {
	c.producers.LoadRecord(record, c.host.Clock.Now)
}

func (c *tileContent) loadWatermark(strip *section.Strip, record *stored.Record) {
	c.purger.ApplyRecord(strip, record)
}
