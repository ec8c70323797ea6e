package version

import (
	"errors"
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

func TestFeatureIsRefusedBeforeItsVersion(t *testing.T) {
	err := Lowest.Require(Sites)
	if _, isUnsupported := errors.AsType[*UnsupportedError](err); !isUnsupported || !strings.Contains(err.Error(), "sheaf cluster finalize-upgrade") {
		t.Errorf("version %d returns %v for sites, expected an UnsupportedError that names the command", Lowest, err)
	}
	if Cluster(0).Supports(Finalization) {
		t.Error("a node without a cluster state supports a feature")
	}
	if err := Highest.Require(Sites); err != nil {
		t.Errorf("version %d returns %v for sites, expected no error", Highest, err)
	}
}

func TestReservedRangesAreDisjoint(t *testing.T) {
	checkRanges := func(description string, ranges []Range) {
		for index, first := range ranges {
			for _, second := range ranges[:index] {
				if max(first.First, second.First) <= min(first.Last, second.Last) {
					t.Errorf("%s has the overlapping ranges %v and %v", description, second, first)
				}
			}
		}
	}
	var protoFields []Range
	for _, reservation := range Reservations {
		protoFields = append(protoFields, reservation.ProtoFields)
	}
	checkRanges("ProtoFields", protoFields)
	for namespace, declaration := range declarations {
		ranges := []Range{ReleasedNumbers[namespace]}
		for _, reservation := range Reservations {
			ranges = append(ranges, reservation.Numbers[namespace])
		}
		checkRanges(declaration.typeName, ranges)
	}
}

// declarations locates the constants of each namespace.
var declarations = [NamespaceCount]struct{ directory, typeName string }{
	MessageTypes: {"../wire", "MessageType"},
	RecordTypes:  {"../stored", "RecordType"},
	EntryTypes:   {"../stored", "EntryType"},
	SectionTags:  {"../../model/clusterstate", "SectionTag"},
}

func TestEveryTypeNumberIsUniqueAndReserved(t *testing.T) {
	for namespace, declaration := range declarations {
		namesByNumber := map[int64]string{}
		for _, declared := range listConstants(t, declaration.directory, declaration.typeName) {
			number, isKnown := constant.Int64Val(declared.Val())
			if !isKnown {
				t.Errorf("%s has no value without its package's imports, expected a literal", declared.Name())
				continue
			}
			if other, isTaken := namesByNumber[number]; isTaken {
				t.Errorf("%s and %s both have the number %d", other, declared.Name(), number)
			}
			namesByNumber[number] = declared.Name()
			if _, isAssigned := FindRequiredVersion(Namespace(namespace), byte(number)); !isAssigned {
				t.Errorf("%s has the number %d, which is not in Reservations", declared.Name(), number)
			}
		}
		if released := ReleasedNumbers[namespace]; released.Last != 0 && namesByNumber[int64(released.First)] == "" {
			t.Errorf("no %s has the released number %d", declaration.typeName, released.First)
		}
	}
}

// listConstants type-checks a package without its imports, which the constants do not need.
func listConstants(t *testing.T, directory, typeName string) (constants []*types.Const) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	if err != nil {
		t.Fatal(err)
	}
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, path := range paths {
		if strings.HasSuffix(path, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(fileSet, path, nil, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	config := types.Config{IgnoreFuncBodies: true, Error: func(error) {}}
	checked, _ := config.Check(directory, fileSet, files, nil)
	declaredType := checked.Scope().Lookup(typeName)
	if declaredType == nil {
		t.Fatalf("%s does not declare %s", directory, typeName)
	}
	for _, name := range checked.Scope().Names() {
		if declared, isConstant := checked.Scope().Lookup(name).(*types.Const); isConstant && declared.Type() == declaredType.Type() {
			constants = append(constants, declared)
		}
	}
	return constants
}
