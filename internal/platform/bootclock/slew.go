package bootclock

import "time"

// OscillatorSource provides a machine's monotonic clock, and the clock from which the kernel derives it.
type OscillatorSource interface {
	// ReadRuntimeClocks is that of Source.
	ReadRuntimeClocks() (monotonic, wall time.Duration)
	// ReadRawClock returns a monotonic clock that no slew affects. It may be slow.
	ReadRawClock() time.Duration
}

// SlewMeter adds up the time that the monotonic clock gains on the raw one. chrony corrects a wall clock that is behind by
// running it, and with it the monotonic and boot clocks, up to 8.3% fast. It is not safe for concurrent use.
type SlewMeter struct {
	source OscillatorSource
	// lead is the monotonic clock less the raw one, as of its last change by minJump. Smaller changes wait until
	// they have added up to that, so that errors of measurement do not accumulate in gained.
	lead, gained time.Duration
}

// NewSlewMeter returns a meter that starts at 0.
func NewSlewMeter(source OscillatorSource) *SlewMeter {
	m := &SlewMeter{source: source}
	m.lead = m.measureLead()
	return m
}

// Measure returns the total gain. Between two calls, it grows by at least the net gain less twice minJump.
func (m *SlewMeter) Measure() time.Duration {
	lead := m.measureLead()
	if change := lead - m.lead; change.Abs() >= minJump {
		m.lead = lead
		m.gained += max(change, 0)
	}
	return m.gained
}

func (m *SlewMeter) measureLead() time.Duration {
	for count := 1; ; count++ {
		before, _ := m.source.ReadRuntimeClocks()
		raw := m.source.ReadRawClock()
		if after, _ := m.source.ReadRuntimeClocks(); after-before <= maxMeasurementDuration || count == maxMeasurementCount {
			return before - raw
		}
	}
}
