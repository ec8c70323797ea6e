package version

// Namespace is a set of type numbers that all features share.
type Namespace int

// The namespaces, by the Go type of their constants.
const (
	MessageTypes Namespace = iota // wire.MessageType
	RecordTypes                   // stored.RecordType
	EntryTypes                    // stored.EntryType
	SectionTags                   // clusterstate.SectionTag
	NamespaceCount
)

// Range holds the numbers from First to Last.
type Range struct{ First, Last byte }

// Contains reports whether number is in r.
func (r Range) Contains(number byte) bool { return r.First <= number && number <= r.Last }

// ReleasedNumbers holds the numbers that version Lowest decodes. It has no section.
var ReleasedNumbers = [NamespaceCount]Range{MessageTypes: {1, 33}, RecordTypes: {1, 11}, EntryTypes: {16, 29}, SectionTags: {1, 0}}

// Reservation holds the numbers of one feature and of those that are listed with it in feature.go.
type Reservation struct {
	Feature Feature
	Numbers [NamespaceCount]Range
	// ProtoFields is for new fields of the protobuf messages that version Lowest has. In a message whose released fields
	// reach that range, such as a status, the numbers are 40 higher.
	ProtoFields Range
}

// Reservations assigns every number that is not in ReleasedNumbers, so that features can be developed side by side.
// A constant states its number as a literal, and a test compares the constants of each namespace with this table.
var Reservations = []Reservation{
	// Message types, record types, entry types, section tags; protobuf fields.
	{Finalization, [...]Range{{34, 35}, {12, 12}, {30, 30}, {1, 2}}, Range{20, 21}},
	{OrderedAgreement, [...]Range{{36, 39}, {13, 15}, {31, 31}, {3, 3}}, Range{22, 22}},
	{Snapshots, [...]Range{{40, 41}, {16, 16}, {32, 32}, {4, 4}}, Range{23, 23}},
	{SnapshotRestore, [...]Range{{42, 44}, {17, 18}, {33, 34}, {5, 6}}, Range{24, 25}},
	{UnboundedForkHistory, [...]Range{{45, 47}, {19, 19}, {35, 37}, {7, 8}}, Range{26, 27}},
	{AcceptedLoss, [...]Range{{48, 50}, {20, 22}, {38, 39}, {9, 11}}, Range{28, 30}},
	{NamedTokens, [...]Range{{60, 61}, {30, 30}, {43, 43}, {17, 20}}, Range{120, 129}},
	{WriteNotices, [...]Range{{62, 69}, {31, 33}, {44, 47}, {21, 21}}, Range{130, 131}},
	{DistrictWatches, [...]Range{{58, 59}, {29, 29}, {42, 42}, {16, 16}}, Range{110, 119}},
	{Sites, [...]Range{{51, 53}, {23, 23}, {40, 40}, {12, 14}}, Range{31, 34}},
	{Readings, [...]Range{{54, 57}, {24, 28}, {41, 41}, {15, 15}}, Range{100, 109}},
	{Changes, [...]Range{{92, 96}, {41, 44}, {58, 60}, {32, 33}}, Range{160, 169}},
	{SeparateConfirmations, [...]Range{{104, 107}, {49, 49}, {64, 64}, {36, 37}}, Range{180, 184}},
	{BusyShares, [...]Range{{120, 120}, {1, 0}, {1, 0}, {1, 0}}, Range{1, 0}},
	{CursorRevisions, [...]Range{{1, 0}, {1, 0}, {1, 0}, {38, 38}}, Range{1, 0}},
	{ReplacementChains, [...]Range{{1, 0}, {1, 0}, {1, 0}, {39, 39}}, Range{1, 0}},
	{OverloadNotices, [...]Range{{121, 122}, {1, 0}, {1, 0}, {1, 0}}, Range{1, 0}},
	{LagNotices, [...]Range{{108, 109}, {1, 0}, {1, 0}, {1, 0}}, Range{185, 189}},
	{Relays, [...]Range{{76, 80}, {36, 36}, {50, 50}, {23, 25}}, Range{135, 139}},
}

// FindRequiredVersion returns the first version that decodes number, or false if nothing has released or reserved it.
func FindRequiredVersion(namespace Namespace, number byte) (Cluster, bool) {
	if ReleasedNumbers[namespace].Contains(number) {
		return Lowest, true
	}
	for _, reservation := range Reservations {
		if reservation.Numbers[namespace].Contains(number) {
			return reservation.Feature.Since, true
		}
	}
	return 0, false
}
