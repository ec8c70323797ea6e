package topology

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// The values of FieldSpec.Supersedes.
const (
	SupersedesAll = "all"
	SupersedesOwn = "own"
)

// maxTTLMs is ten years, which leaves a time.Duration room for any age.
const maxTTLMs = 10 * 365 * 24 * 60 * 60 * 1000

func (s *FieldSpec) getTTL() time.Duration {
	if s.TTLMs == nil {
		return 0
	}
	return time.Duration(*s.TTLMs) * time.Millisecond
}

func (s *FieldSpec) isExclusive() bool { return s.Exclusive != nil && *s.Exclusive }

// CheckSupported refuses the properties that clusterVersion lacks. It includes a default that is spelt out, since any
// unknown property makes a node of the previous release exit.
func (s *FieldSpec) CheckSupported(clusterVersion version.Cluster) error {
	switch {
	case s.Supersedes != "":
		return clusterVersion.Require(version.Readings)
	case s.TTLMs != nil:
		return clusterVersion.Require(version.Expiry)
	case s.Exclusive != nil:
		return clusterVersion.Require(version.Claims)
	default:
		return nil
	}
}

func (v *validator) checkReadingProperties(subject entry, field *FieldSpec) {
	if field.Supersedes != "" && field.Supersedes != SupersedesAll && field.Supersedes != SupersedesOwn {
		v.problems.add(subject, ".supersedes", "supersedes is %q, expected %q or %q", field.Supersedes, SupersedesAll, SupersedesOwn)
	}
	if field.isExclusive() && field.Supersedes == SupersedesOwn {
		v.problems.add(subject, ".exclusive", `an exclusive field has one writer, so it cannot have "supersedes": %q`, SupersedesOwn)
	}
	if field.TTLMs != nil && (*field.TTLMs < 1 || *field.TTLMs > maxTTLMs) {
		v.problems.add(subject, ".ttl_ms", "ttl_ms is %d, expected 1 to %d (ten years); omit it for no expiry", *field.TTLMs, maxTTLMs)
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
	switch {
	case previous.TTL == next.TTL:
	case previous.TTL == 0:
		d.addChange("field %q: ttl_ms becomes %d, counted from now for the present values", next.Name, next.TTL.Milliseconds())
	case next.TTL == 0:
		d.addChange("field %q: ttl_ms is removed, and expired values stay flagged until they are written", next.Name)
	default:
		d.addChange("field %q: ttl_ms changes from %d to %d", next.Name, previous.TTL.Milliseconds(), next.TTL.Milliseconds())
	}
}
