package topology

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/paged"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// IDs are hashes of names, and of the revision that created what they name; see Lineage. They are never 0, and
// validation rejects a collision. They are part of the stored format.
type (
	// NodeID identifies a node.
	NodeID uint64
	// StripID identifies a strip.
	StripID uint64
	// OverlapID identifies an overlap.
	OverlapID uint64
	// FieldID identifies a field.
	FieldID uint32
)

// Local is the part of a valid topology that one node keeps in memory. It is immutable, and its
// slices are in name order unless stated otherwise.
type Local struct {
	ClusterID  string
	Generation uint64
	// Origin and Revision are those of the cluster state, or 0 if Local comes from a file.
	Origin, Revision uint64
	// ClusterVersion is that of the cluster state, or 0 if Local comes from a file.
	ClusterVersion version.Cluster
	// DocumentRevision is the revision that applied the topology, and FieldsRevision the one that last added a field.
	DocumentRevision, FieldsRevision uint64
	// Tokens holds the named tokens of the cluster state.
	Tokens *access.Set
	// Departure prepares the next generation. DepartureRevision is the revision that began it, or 0 if there is none.
	Departure         Departure
	DepartureRevision uint64
	// OriginNames holds the tile of each membership that began after its strip or has ended, on any strip, and of each RemovedOrigin.
	OriginNames map[cell.TileID]string
	// FormerStoredIDs holds the Member.StoredID of each membership that has ended, on any strip that still exists.
	FormerStoredIDs map[StripID]bool
	// Format3Names is that of the Lineage.
	Format3Names *NameRevisions
	// DrainedMachines lists the machines that should own no tile.
	DrainedMachines []string
	// LeavingNodes lists those that are declared lost or are being removed, and LostNodes only the former.
	LeavingNodes, LostNodes []NodeID
	Self                    *Peer
	// Nodes lists every node of the cluster, Self included.
	Nodes       []*Peer
	NodesByID   map[NodeID]*Peer
	NodesByName map[string]*Peer
	// Routes lists every tile of the cluster, and PlacedRoutes those of which Self should hold a replica.
	Routes       paged.List[*Route]
	PlacedRoutes []*Route
	// All revisions of one document share the indexes into Routes.
	routeIndexesByID   map[cell.TileID]int
	routeIndexesByName map[string]int
	// StateRoute is the placement of the cluster state. GetRoute finds it, but it is not in Routes.
	StateRoute *Route
	// OverlapCount is the number of overlaps in the whole cluster.
	OverlapCount int

	Fields       []*Field
	FieldsByID   map[FieldID]*Field
	FieldsByName map[string]*Field

	// Tiles lists the tiles of which Self holds a replica. Self is the preferred owner of PreferredTileCount of them.
	// A definition that the cluster state has changed stays, and a new one is absent, until the node has compiled it.
	PreferredTileCount int
	Tiles              []*LocalTile
	TilesByID          map[cell.TileID]*LocalTile
	TilesByName        map[string]*LocalTile
}

// Peer is one node of the cluster.
type Peer struct {
	ID      NodeID
	Name    string
	Machine string
	// Site is "" unless the cluster has at least placement.MinSiteCount sites.
	Site          string
	PeerAddress   string
	ClientAddress string
	// Backups is the first placement of its tiles, in the order of the file.
	Backups []*Peer
}

// Route is the placement of a tile.
type Route struct {
	ID   cell.TileID
	Tile string
	// IdentityRevision is the tile's entry in Lineage.Tiles. It is higher for a later tile with the same name.
	IdentityRevision uint64
	// MayReuseID reports that a tile which stored format 2 has removed may have had the same ID.
	MayReuseID bool
	// Node is the preferred owner. Replicas lists it and then its backups.
	Node     *Peer
	Replicas []*Peer
	// TemporaryCount is the number of the last Replicas that the tile has only while a site is down.
	TemporaryCount int
	// PinnedNode, unless 0, is the node on which the controller keeps the tile.
	PinnedNode NodeID
	// Revision is that of the tile's last change in the cluster state, DefinitionRevision that of the last change of
	// its definition, and CreatedRevision that which added it. Each is 0 for what the first topology said.
	Revision, DefinitionRevision, CreatedRevision uint64
	// Definition is the LocalTile.Definition that the cluster state prescribes, or 0 if Local comes from a file.
	Definition uint64
	// IsNew reports that the tile's log may not exist yet, and permits its creation.
	IsNew bool
	// AttemptRevision, unless 0, began the latest attempt to create the log. Such a tile does not serve while IsNew is set.
	AttemptRevision uint64
	// MinEpoch is the number of a committed epoch that needs no released replica. RemovalRevision is the last revision
	// that took a node out of Replicas, or 0 once all such nodes are released.
	MinEpoch, RemovalRevision uint64
	// FormerReplicas lists the nodes that have left Replicas, and that keep their logs until they are released.
	FormerReplicas []NodeID
	// SkipsReturnDelay reports that an operator's command waits for Node to own the tile.
	SkipsReturnDelay bool
	// Location is longitude and latitude, or nil.
	Location []float64
	// Labels is free text by label name, or nil.
	Labels map[string]string
}

// Field is a kind of track state.
type Field struct {
	ID           FieldID
	Name         string
	Type         cell.Kind
	Merge        cell.MergeRule
	Modulus      int64
	ResidualUnit float64
	// SupersedesOwn makes a cell keep one reading for each tile. It is a conflict only if their spread exceeds Tolerance.
	SupersedesOwn bool
	Tolerance     float64
	// TTL is the age at which a value is flagged as expired, or 0.
	TTL time.Duration
	// TTLStartMs is the entry in Lineage.TTLStarts. Earlier values count their TTL from then.
	TTLStartMs uint64
	// IsExclusive lets only the Strip.Decider write.
	IsExclusive bool
	// Revision is the field's entry in Lineage.Fields.
	Revision uint64
}

// FieldMaps holds the restriction maps that are not the identity, in the order of their fields' names.
type FieldMaps []fieldMap

type fieldMap struct {
	field FieldID
	sheaf.Map
}

// Get returns the map of field.
func (maps FieldMaps) Get(field *Field) sheaf.Map {
	for index := range maps {
		if maps[index].field == field.ID {
			return maps[index].Map
		}
	}
	return sheaf.Map{}
}

// Add returns maps with the map of a further field.
func (maps FieldMaps) Add(field *Field, restriction sheaf.Map) FieldMaps {
	if restriction == (sheaf.Map{}) {
		return maps
	}
	return append(maps, fieldMap{field.ID, restriction})
}

// LocalTile is the definition of a tile. It does not depend on where any tile runs.
type LocalTile struct {
	ID   cell.TileID
	Name string
	// IdentityRevision is that of the tile's Route.
	IdentityRevision uint64
	// ReuseTime is 0 unless the tile may have the name of a removed one. It is an upper bound of the issue times of all
	// predecessors' producers.
	ReuseTime uint64
	// IsReuseUncertain reports that cluster version 5 has added the tile after UnknownRemovals. ReuseTime is then their Time.
	IsReuseUncertain bool
	// Definition is a hash of the tile's strips and overlaps.
	Definition uint64
	// FieldVersion is the argument of DefineTiles.
	FieldVersion   uint64
	Strips         []*LocalStrip
	StripsByName   map[string]*LocalStrip
	Overlaps       []*LocalOverlap
	OverlapsByName map[string]*LocalOverlap
	// FormerStripNames holds, by Member.StoredID, the strips that the tile has left and that existed when it was defined.
	// Their removal does not change the definition; see Local.FormerStoredIDs.
	FormerStripNames map[StripID]string
}

// Strip is the definition that all tiles of a strip share.
type Strip struct {
	ID   StripID
	Name string
	// Definition is a hash of the strip's name, and of its members in order and its former ones, with their identities and ToRoot maps.
	Definition uint64
	// Members lists the tiles that share the strip, in an order that keeps neighbours close and does
	// not depend on the order of the file. A private strip has one member.
	Members []Member
	// MemberIndexes gives each member's position in Members.
	MemberIndexes map[cell.TileID]int
	// DeciderSuccession says how the strip came to its Decider.
	DeciderSuccession
	// ClaimHolders names members whose logs together hold all claims of the earlier deciding tiles. If it is empty, any member may hold some.
	ClaimHolders []string
	// otherOrigins holds the former members, and the present ones whose Origin is not their Tile.
	otherOrigins map[cell.TileID]*Member
}

// Member is one of the tiles that share a strip.
type Member struct {
	Tile cell.TileID
	Name string
	// Origin marks the writes of this membership, and StoredID stands for the strip in the tile's log. A tile that
	// joins the strip again therefore neither loads its old cells nor reuses a version.
	Origin   cell.TileID
	StoredID StripID
	// JoinRevision added the tile to the existing strip, or is 0. Unless IsFounder, the tile inherits a cutoff before it writes.
	JoinRevision uint64
	IsFounder    bool
	// ToRoot maps this tile's coordinates to those of Members[0]. The maps close around every loop,
	// so it does not depend on the path.
	ToRoot FieldMaps
	// Parent is the index of the next member towards Members[0] in a spanning tree of the strip's overlaps, or -1.
	Parent int
}

// Membership is one tile of one strip.
type Membership struct {
	Tile  cell.TileID
	Strip StripID
}

// LocalStrip is a strip as one local tile holds it.
type LocalStrip struct {
	*Strip
	Tile *LocalTile
	// Index is the strip's position in Tile.Strips.
	Index int
	// MemberIndex is the position of Tile in Members.
	MemberIndex int
	// Overlaps lists the overlaps of Tile that carry the strip.
	Overlaps []*LocalOverlap
}

// GetMember returns the tile's own membership.
func (s *LocalStrip) GetMember() *Member { return &s.Members[s.MemberIndex] }

// LocalOverlap is one side of an overlap. A node that holds both tiles has both sides.
type LocalOverlap struct {
	ID   OverlapID
	Name string
	Tile *LocalTile
	// Index is the overlap's position in Tile.Overlaps.
	Index int
	// IsCoordinator is true for the side that the file lists first.
	IsCoordinator bool
	Neighbour     string
	NeighbourID   cell.TileID
	// OwnerEpochOffset is added to the coordinator's owner epoch in a version. It puts the versions above those of every
	// earlier overlap with the same name.
	OwnerEpochOffset uint64
	// Definition is a hash of the overlap's two tile names in order, and of each strip's Definition
	// and restriction maps, and of the version of the fields. Both sides compute the same number from equivalent files.
	Definition uint64
	// Strips is in name order, like the tile's.
	Strips []*LocalStrip
	// ToOverlap holds this side's restriction maps, parallel to Strips.
	ToOverlap []FieldMaps
}
