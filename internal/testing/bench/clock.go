package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// minPacerSleep bounds the wake-ups of a pacer at 5,000 a second. The delay that it adds to a send is
	// part of the reported latency, which counts from the scheduled time.
	minPacerSleep = 200 * time.Microsecond
	// maxPacerSleep bounds the time that a pacer takes to notice cancellation.
	maxPacerSleep = 50 * time.Millisecond
)

// sleepUntil returns at deadline, or earlier with the error of ctx.
func sleepUntil(ctx context.Context, deadline time.Time) error {
	return wait.Sleep(ctx, time.Until(deadline))
}

// preciseTimer sleeps on a timerfd. Go's timers wake up to 1 ms late in an idle process, and
// nanosleep(2) holds the goroutine's processor, which on a one-core machine delays every response
// (journal/decisions/load-generator.md).
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	return &preciseTimer{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

// sleep requires a positive duration, since 0 disarms the timer.
func (t *preciseTimer) sleep(duration time.Duration) error {
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("set a timerfd: %w", err)
	}
	var expirationCount [8]byte
	_, err := t.file.Read(expirationCount[:])
	return err
}

// paceArrivals calls arrive with each scheduled time of a Poisson process, as soon as that time has
// come, and calls flush before it sleeps. It never skips an arrival: when it runs late, it catches up.
func (r *run) paceArrivals(ctx context.Context, random *rand.Rand, rate float64, arrive func(scheduledAt time.Duration), flush func()) {
	timer, err := newPreciseTimer()
	if err != nil {
		r.abort(err)
		return
	}
	defer timer.file.Close()
	for next := drawInterval(random, rate); next < r.Warmup+r.Duration && ctx.Err() == nil; {
		now := r.readClock()
		if now < next {
			if err := timer.sleep(min(max(next-now, minPacerSleep), maxPacerSleep)); err != nil {
				r.abort(err)
			}
			continue
		}
		for ; next <= now && next < r.Warmup+r.Duration; next += drawInterval(random, rate*r.getLoadFactor(next)) {
			arrive(next)
		}
		flush()
	}
}
