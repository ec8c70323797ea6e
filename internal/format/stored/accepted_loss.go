package stored

// RecordLossAccepted states that an operator has accepted that the log may lack writes of its tile with a timestamp up to Time.
// It needs version.AcceptedLoss.
//
//	| RecordLossAccepted: 1 | Time: v |
const RecordLossAccepted RecordType = 20
