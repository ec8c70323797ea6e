package topology

import (
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// The values of FieldSpec.Supersedes.
const (
	SupersedesAll = "all"
	SupersedesOwn = "own"
)

// CheckSupported refuses the properties that clusterVersion lacks. It includes a default that is spelt out, since any
// unknown property makes a node of the previous release exit.
func (s *FieldSpec) CheckSupported(clusterVersion version.Cluster) error {
	if s.Supersedes != "" {
		return clusterVersion.Require(version.Readings)
	}
	return nil
}

func (v *validator) checkReadingProperties(subject entry, field *FieldSpec) {
	if field.Supersedes != "" && field.Supersedes != SupersedesAll && field.Supersedes != SupersedesOwn {
		v.problems.add(subject, ".supersedes", "supersedes is %q, expected %q or %q", field.Supersedes, SupersedesAll, SupersedesOwn)
	}
	switch {
	case field.Tolerance == 0:
	case !(field.Tolerance > 0) || math.IsInf(field.Tolerance, 0):
		v.problems.add(subject, ".tolerance", "tolerance is %g, expected a finite number of at least 0", field.Tolerance)
	case field.Supersedes != SupersedesOwn:
		v.problems.add(subject, ".tolerance", `a tolerance needs "supersedes": %q, which keeps a reading for each tile`, SupersedesOwn)
	case field.Type == "text":
		v.problems.add(subject, ".tolerance", `a tolerance needs type "integer" or "number", but type is "text"`)
	}
}

func (d *differ) compareReadingProperties(previous, next *Field) {
	switch {
	case !previous.SupersedesOwn && next.SupersedesOwn:
		d.addChange("field %q: supersedes changes to %q, so a write keeps the other tiles' readings", next.Name, SupersedesOwn)
	case previous.SupersedesOwn && !next.SupersedesOwn:
		d.addChange("field %q: supersedes changes to %q, so a write replaces the other tiles' readings", next.Name, SupersedesAll)
	}
	if previous.Tolerance != next.Tolerance {
		d.addChange("field %q: tolerance changes from %g to %g", next.Name, previous.Tolerance, next.Tolerance)
	}
}
