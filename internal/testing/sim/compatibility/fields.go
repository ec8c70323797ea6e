// Package compatibility decides whether the previous release can read a message, an entry, a record or a cluster state.
//
// It needs no change for a new encoding. A type number must be in version.ReleasedNumbers, and a decoded value may have
// a nonzero field only if released_fields.txt lists it. The bytes of cells are opaque to it.
package compatibility

import (
	_ "embed"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
)

//go:embed released_fields.txt
var releasedFields string

// ignoredFields lists the new fields that may be set before the finalization, each with the reason.
var ignoredFields = map[string]string{
	"wire.Report.MaxVersion":             "it is last, so the previous release ignores it, and no node relays a report",
	"wire.CreationAnswer.MaxVersion":     "likewise",
	"wire.CreationAnswer.RecordedOrigin": "likewise",
	"wire.Report.Memory":                 "likewise",
	"wire.TileReport.Memory":             "it is encoded with Report.Memory",
	"wire.Probe.Footprints":              "it is last, so the previous release ignores it",
	"wire.AppendAck.Memory":              "likewise; the grant still has that release's flags",
	"wire.Answer.Memory":                 "likewise; that release then ranks the candidates without it, which can only delay an election",
	"clusterstate.State.ClusterVersion":  "version.Lowest is not encoded; CheckState refuses any other",
}

// maxLengths holds the lists that the previous release truncates.
var maxLengths = map[string]int{"stored.Header.Branches": 32, "clusterstate.State.Gaps": 32}

type fieldRule struct {
	index int
	name  string
	isNew bool
	// maxLength is 0 unless the field is in maxLengths.
	maxLength int
}

// rulesByType caches the results of listRules.
var rulesByType sync.Map

// listRules returns a rule for each field of a struct that is new or may contain a struct.
func listRules(structType reflect.Type) (rules []fieldRule) {
	if cached, isCached := rulesByType.Load(structType); isCached {
		return cached.([]fieldRule)
	}
	_, line, _ := strings.Cut(releasedFields, "\n"+structType.String()+" ")
	line, _, _ = strings.Cut(line, "\n")
	for index := range structType.NumField() {
		field := structType.Field(index)
		rule := fieldRule{index: index, name: structType.String() + "." + field.Name}
		rule.isNew = structType.Name() != "" && !slices.Contains(strings.Fields(line), field.Name)
		rule.maxLength = maxLengths[rule.name]
		if ignoredFields[rule.name] == "" && (rule.isNew || mayContainStruct(field.Type)) {
			rules = append(rules, rule)
		}
	}
	rulesByType.Store(structType, rules)
	return rules
}

func mayContainStruct(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return mayContainStruct(t.Elem())
	default:
		return t.Kind() == reflect.Struct
	}
}

func isEmpty(value reflect.Value) bool {
	return value.IsZero() || (value.Kind() == reflect.Slice || value.Kind() == reflect.Map) && value.Len() == 0
}

// checkFields returns an error for the first field, at any depth, that the previous release lacks or would truncate.
func checkFields(value reflect.Value) error {
	switch value.Kind() {
	case reflect.Pointer:
		return checkFields(value.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		for _, element := range value.Seq2() {
			if err := checkFields(element); err != nil {
				return err
			}
		}
	case reflect.Struct:
		for _, rule := range listRules(value.Type()) {
			if err := rule.check(value.Field(rule.index)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r fieldRule) check(field reflect.Value) error {
	switch {
	case isEmpty(field):
		return nil
	case r.isNew:
		return fmt.Errorf("the new field %s is %v, expected its zero value", r.name, field)
	case r.maxLength != 0 && field.Len() > r.maxLength:
		return fmt.Errorf("%s has %d elements, expected at most %d", r.name, field.Len(), r.maxLength)
	}
	return checkFields(field)
}
