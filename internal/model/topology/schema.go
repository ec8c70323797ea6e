package topology

import (
	"encoding/json"
	"fmt"

	"github.com/google/jsonschema-go/jsonschema"
)

// BuildSchema returns the JSON Schema of a topology file. It is derived from File, and covers what can
// be checked one value at a time. References between entries, backups and loops need Compile.
func BuildSchema() ([]byte, error) {
	root, err := jsonschema.For[File](nil)
	if err != nil {
		return nil, fmt.Errorf("derive the topology schema: %w", err)
	}
	root.Schema = "https://json-schema.org/draft/2020-12/schema"
	root.Title = "Sheafstore topology"
	root.Required = []string{"format_version", "cluster_id", "generation", "nodes"}
	node, field := root.Properties["nodes"].Items, root.Properties["fields"].Items
	tile, overlap := root.Properties["tiles"].Items, root.Properties["overlaps"].Items
	strip := overlap.Properties["strips"].Items
	mapPair := strip.Properties["maps"].AdditionalProperties

	tile.Properties["labels"].PropertyNames = &jsonschema.Schema{}

	for _, name := range []*jsonschema.Schema{
		tile.Properties["labels"].PropertyNames,
		root.Properties["cluster_id"], node.Properties["name"], node.Properties["machine"], node.Properties["site"], field.Properties["name"],
		tile.Properties["name"], tile.Properties["private_strips"].Items, overlap.Properties["name"], strip.Properties["name"],
	} {
		name.MinLength, name.MaxLength = new(1), new(MaxNameBytes)
	}
	for _, pair := range []*jsonschema.Schema{tile.Properties["location"], overlap.Properties["tiles"], mapPair} {
		pair.MinItems, pair.MaxItems = new(2), new(2)
	}
	root.Properties["format_version"].Enum = []any{FormatVersion}
	root.Properties["generation"].Minimum = new(1.0)
	root.Properties["nodes"].MinItems = new(2)
	node.Properties["peer_address"].Pattern = `^.+:[0-9]+$`
	node.Properties["client_address"].Pattern = node.Properties["peer_address"].Pattern
	node.Properties["backups"].MaxItems, node.Properties["backups"].UniqueItems = new(maxNodeBackupCount), true
	field.Properties["type"].Enum = []any{"integer", "number", "text"}
	field.Properties["merge"].Enum = []any{"latest", "min", "max"}
	field.Properties["modulus"].Minimum, field.Properties["modulus"].Maximum = new(2.0), new(float64(MaxOffset))
	field.Properties["residual_unit"].Minimum = new(MinResidualUnit)
	field.Properties["supersedes"].Enum = []any{SupersedesAll, SupersedesOwn}
	field.Properties["tolerance"].Minimum = new(0.0)
	field.Properties["ttl_ms"].Minimum, field.Properties["ttl_ms"].Maximum = new(1.0), new(float64(maxTTLMs))
	tile.Properties["location"].Items = nil
	tile.Properties["location"].PrefixItems = []*jsonschema.Schema{
		{Type: "number", Minimum: new(-180.0), Maximum: new(180.0)},
		{Type: "number", Minimum: new(-90.0), Maximum: new(90.0)},
	}
	overlap.Properties["tiles"].UniqueItems = true
	overlap.Properties["strips"].MinItems = new(1)
	mapPair.Items.Properties["scale"].Enum = []any{1, -1}
	mapPair.Items.Properties["offset"].Minimum, mapPair.Items.Properties["offset"].Maximum = new(float64(-MaxOffset)), new(float64(MaxOffset))

	encoded, err := json.MarshalIndent(root, "", "  ")
	return append(encoded, '\n'), err
}
