package sheafv1

import (
	"net/http"
	"strconv"
)

// SetExpiryHeaders adds the metadata with which a unary call reports the MinProducerStamp and ExpiryAgeMs of e, if it has them.
func (e *WriteError) SetExpiryHeaders(metadata http.Header) {
	if e.GetMinProducerStamp() != 0 {
		metadata.Set(MinProducerStampHeader, strconv.FormatUint(e.MinProducerStamp, 10))
		metadata.Set(ExpiryAgeHeader, strconv.FormatUint(e.ExpiryAgeMs, 10))
	}
}

// ParseExpiryHeaders returns the values that SetExpiryHeaders has added. An absent or malformed one is 0.
func ParseExpiryHeaders(metadata http.Header) (minProducerStamp, expiryAgeMs uint64) {
	parseHeader := func(name string) uint64 {
		value, err := strconv.ParseUint(metadata.Get(name), 10, 63)
		if err != nil {
			return 0
		}
		return value
	}
	return parseHeader(MinProducerStampHeader), parseHeader(ExpiryAgeHeader)
}
