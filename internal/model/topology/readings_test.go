package topology

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

func makeSiblings(values ...cell.Value) (siblings []cell.Sibling) {
	for _, value := range values {
		siblings = append(siblings, cell.Sibling{Value: value})
	}
	return siblings
}

func TestSpreadIsTheLargestDifference(t *testing.T) {
	for _, test := range []struct {
		kind     cell.Kind
		values   []cell.Value
		expected float64
	}{
		{cell.KindInteger, []cell.Value{cell.NewInteger(5), cell.Deleted}, 0},
		{cell.KindInteger, []cell.Value{cell.NewInteger(5), cell.NewInteger(-20), cell.Deleted, cell.NewInteger(7)}, 27},
		{cell.KindNumber, []cell.Value{cell.NewNumber(0.25), cell.NewNumber(1)}, 0.75},
		{cell.KindNumber, []cell.Value{cell.NewNumber(-math.MaxFloat64), cell.NewNumber(math.MaxFloat64)}, math.MaxFloat64},
		{cell.KindText, []cell.Value{cell.NewText("red"), cell.NewText("red")}, 0},
		{cell.KindText, []cell.Value{cell.NewText("red"), cell.NewText("green")}, 1},
	} {
		if actual := (&Field{Type: test.kind}).ComputeSpread(makeSiblings(test.values...)); actual != test.expected {
			t.Errorf("the spread of %v is %g, expected %g", test.values, actual, test.expected)
		}
	}
}

func TestCircularSpreadEqualsTheLargestPairwiseDistance(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		field := &Field{Type: cell.KindInteger, Modulus: 2 + random.Int64N(30)}
		var values []cell.Value
		var expected int64
		for range 1 + random.IntN(6) {
			added := random.Int64N(field.Modulus)
			for _, value := range values {
				expected = max(expected, sheaf.ComputeDistance(added, value.Integer(), field.Modulus))
			}
			values = append(values, cell.NewInteger(added))
		}
		if actual := field.ComputeSpread(makeSiblings(values...)); actual != float64(expected) {
			t.Fatalf("the spread of %v modulo %d is %g, expected %d", values, field.Modulus, actual, expected)
		}
	}
}

func TestInvalidFieldPropertiesAreRefusedWithTheirCause(t *testing.T) {
	for properties, expected := range map[string]string{
		`"type": "number", "supersedes": "mine"`:                 `supersedes is "mine", expected "all" or "own"`,
		`"type": "number", "supersedes": "own", "tolerance": -1`: "tolerance is -1, expected",
		`"type": "text", "supersedes": "own", "exclusive": true`: "an exclusive field has one writer",
		`"type": "number", "ttl_ms": 0`:                          "ttl_ms is 0, expected 1 to",
		`"type": "number", "ttl_ms": 1e15`:                       "ttl_ms is 1000000000000000, expected 1 to",
		`"type": "number", "tolerance": 1`:                       `a tolerance needs "supersedes": "own"`,
		`"type": "text", "supersedes": "own", "tolerance": 1`:    `a tolerance needs type "integer" or "number"`,
	} {
		_, err := ParseTopology(editExample(t, `"name": "note", "type": "text"`, `"name": "note", `+properties))
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives the error %v, expected %q", properties, err, expected)
		}
	}
}
