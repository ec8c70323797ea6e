package compatibility

// Cluster version 7 has no type number of its own. These checks name the values to which it gives a meaning.

import (
	"fmt"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// maxRestoreMarkTime is the highest Time of a stored.RecordLossAccepted that needs version.RestoredLogs.
const maxRestoreMarkTime = 2

// CheckRecordAtVersion6 returns an error if record needs cluster version 7.
func CheckRecordAtVersion6(record *stored.Record) error {
	switch {
	case record.Type == stored.RecordLossAccepted && record.Time <= maxRestoreMarkTime:
		return fmt.Errorf("the accepted loss has time %d, which marks a restored log", record.Time)
	case record.Type == stored.RecordLossWindowStart || record.Type == stored.RecordLossWindowEnd:
		return fmt.Errorf("the record type %d bounds the retry window of an accepted loss", record.Type)
	case record.Type == stored.RecordWholeView:
		return fmt.Errorf("the record type %d proves a whole view", record.Type)
	case record.Type == stored.RecordReceipts && strings.HasPrefix(record.Producer, producer.RoutePrefix):
		return fmt.Errorf("producer %q holds the routes of claims", record.Producer)
	}
	return nil
}

// CheckDocumentAtVersion6 returns an error if the lineage of document needs cluster version 7.
func CheckDocumentAtVersion6(document *clusterstate.Document) error {
	compiled, err := document.CompileOutline()
	if err != nil {
		return err
	}
	for _, strip := range compiled.Lineage.Strips {
		if len(strip.ClaimHolders) > 0 {
			return fmt.Errorf("a strip has the claim holders %q", strip.ClaimHolders)
		}
		for _, former := range strip.FormerMembers {
			if former.StoredID != 0 {
				return fmt.Errorf("the former member %q has a stored ID", former.Name)
			}
		}
	}
	return nil
}
