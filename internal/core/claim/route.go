package claim

// A strip or field that is removed and added again may have its sequences counted elsewhere, where a retry finds no receipt. The
// called tile is the only one that sees every attempt. Before a claim is counted under FormatProducer, that tile therefore logs
// the Route of its sequence, as a receipt of FormatRouteProducer. It refuses a later attempt that would take another route.

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Route identifies the receipts of a strip's claims. The high half hashes their tile and name, and the low half is from the strip's
// ID. It is part of the stored format.
type Route uint64

// ComputeRoute returns the present route of the claims of strip.
func ComputeRoute(strip *topology.LocalStrip) Route {
	return Route(xxh3.HashStringSeed(strip.FindDecider().Name, strip.TakeoverCount)<<32 | uint64(uint32(strip.ID)))
}

// IsRecognizedOn reports that the present deciding tile of strip has the receipts of r, and repeats its refusals. A takeover never
// qualifies: its bound lacks the claims of a removed field, and exempts the producers that the successor knows from a removed strip.
func (r Route) IsRecognizedOn(strip *topology.LocalStrip) bool {
	present := ComputeRoute(strip)
	return r == present || r>>32 == present>>32 && strip.TakeoverCount == 0
}

// FormatRouteProducer returns the name under which a called tile logs the routes of the claims of producerID that begin with a write of
// the named field on the named strip.
func FormatRouteProducer(producerID, strip, field string) string {
	return fmt.Sprintf("%s%016x of %s", producer.RoutePrefix, hashStripAndField(strip, field), producerID)
}

func hashStripAndField(strip, field string) uint64 {
	return xxh3.HashStringSeed(field, xxh3.HashString(strip))
}

// FormatSharedPrefix returns the beginning of the names of the shared routes of the named field on the named strip.
func FormatSharedPrefix(strip, field string) string {
	return fmt.Sprintf("%s%016x by ", producer.SharedRoutePrefix, hashStripAndField(strip, field))
}

// FormatSharedName takes a result of FormatSharedPrefix. The name holds the route, since it outlasts the receipts.
func (r Route) FormatSharedName(prefix string) string {
	return prefix + strconv.FormatUint(uint64(r), 16)
}

// ParseSharedName is the inverse of FormatSharedName. It reports false for a name with another prefix.
func ParseSharedName(name, prefix string) (Route, bool) {
	digits, hasPrefix := strings.CutPrefix(name, prefix)
	if !hasPrefix {
		return 0, false
	}
	route, err := strconv.ParseUint(digits, 16, 64)
	return Route(route), err == nil
}
