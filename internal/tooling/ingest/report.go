package ingest

import (
	"cmp"
	"slices"
)

// Report describes one round. Each vehicle counts as written, unchanged, failed or skipped.
type Report struct {
	VehicleCount int `json:"vehicleCount"`
	WrittenCount int `json:"writtenCount"`
	// AtStopCount counts the written vehicles without coordinates, and UntimedCount those without any timestamp.
	AtStopCount    int `json:"atStopCount"`
	UntimedCount   int `json:"untimedCount"`
	UnchangedCount int `json:"unchangedCount"`
	FailedCount    int `json:"failedCount"`
	SkippedCount   int `json:"skippedCount"`
	// DeletedCount counts the readings at tiles that their vehicles have left.
	DeletedCount int `json:"deletedCount"`
	// OtherEntityCount counts trip updates, alerts and deleted entities.
	OtherEntityCount int `json:"otherEntityCount"`
	// Skipped has the most frequent reason first.
	Skipped []Skipped `json:"skipped,omitempty"`
}

// Skipped counts the vehicles with one reason.
type Skipped struct {
	Reason  string `json:"reason"`
	Count   int    `json:"count"`
	Example string `json:"example"`
}

func (r *Report) addSkipped(reason error, example string) {
	index := slices.IndexFunc(r.Skipped, func(entry Skipped) bool { return entry.Reason == reason.Error() })
	if index < 0 {
		index, r.Skipped = len(r.Skipped), append(r.Skipped, Skipped{Reason: reason.Error(), Example: example})
	}
	r.SkippedCount++
	r.Skipped[index].Count++
	slices.SortStableFunc(r.Skipped, func(a, b Skipped) int { return cmp.Compare(b.Count, a.Count) })
}
