package wire

import "testing"

func TestElectionMessagesRoundTripWithoutOptionalFields(t *testing.T) {
	for _, c := range listEncodings() {
		switch message := c.sample.(type) {
		case *Query:
			message.Committed, message.SenderTime = LogRange{}, 0
			checkRoundTrip(t, c, message)
		case *Answer:
			message.Comparison, message.SenderTime = Comparison{}, 0
			checkRoundTrip(t, c, message)
		}
	}
}
