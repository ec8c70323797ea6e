package wire

import "testing"

func TestElectionMessagesRoundTripWithoutOptionalFields(t *testing.T) {
	for _, c := range listEncodings() {
		switch message := c.sample.(type) {
		case *Query:
			message.Committed = LogRange{}
			checkRoundTrip(t, c, message)
		case *Answer:
			message.Comparison = Comparison{}
			checkRoundTrip(t, c, message)
		}
	}
}
