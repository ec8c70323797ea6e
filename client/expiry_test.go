package client

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func TestExpiryComesFromTheFieldsOrElseFromTheMessage(t *testing.T) {
	const message = `producer "@1:requests sent at least 9 ms ago" has expired, and the outcomes of its requests sent at least 70 ms ago ` +
		"are no longer known; use a new ID with a stamp above 500"
	for _, test := range []struct {
		failure  *sheafv1.WriteError
		expected expiry
	}{
		{&sheafv1.WriteError{Code: "out_of_range", Message: message, MinProducerStamp: 1 << 60, ExpiryAgeMs: 3}, expiry{1 << 60, 3}},
		{&sheafv1.WriteError{Code: "out_of_range", Message: message}, expiry{501, 70}},
		{&sheafv1.WriteError{Code: "out_of_range", Message: "sequence 1 is older than the results that the tile keeps"}, expiry{}},
		{&sheafv1.WriteError{Code: "unavailable", Message: message, MinProducerStamp: 5}, expiry{}},
	} {
		actual, isExpiry := parseExpiry(decodeWriteError(&sheafv1.WriteResponse{Error: test.failure}))
		if actual != test.expected || isExpiry != (test.expected != expiry{}) {
			t.Errorf("%v gives %+v and %t, expected %+v", test.failure, actual, isExpiry, test.expected)
		}
	}
}
