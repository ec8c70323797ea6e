package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// LearnAtOnce implements agreement.Owner.
func (t *ownedTile) LearnAtOnce(source *agreement.Endpoint, updates []section.Update) bool {
	for _, update := range updates {
		if !t.mayShow(update, source) {
			return false
		}
	}
	return t.admitUpdates(source, updates, nil, nil)
}
