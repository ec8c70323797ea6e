package stored

// RecordLossAccepted states that an operator has accepted that the log may lack writes of its tile with a timestamp up to Time.
// It needs version.AcceptedLoss. A Time of 1 or 2 gives up no write and needs version.RestoredLogs: 1 marks a restored log
// until the next such record.
//
//	| RecordLossAccepted: 1 | Time: v |
const RecordLossAccepted RecordType = 20

// Between these two records the tile refuses the new requests of all producers without an issue time, whose receipts an accepted loss
// may have taken. They have no fields, and need version.LossWindows.
const (
	RecordLossWindowStart RecordType = 21
	RecordLossWindowEnd   RecordType = 22
)
