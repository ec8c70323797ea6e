package clock

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
)

const childVariable = "SHEAF_CLOCK_TEST_CHILD"

// TestMain, in a child process, answers each line of its input with the readings of its two clocks and of a bootclock.Clock.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	origin, nodeClock := time.Now(), bootclock.New(bootclock.System{})
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		fmt.Println(int64(time.Since(origin)), time.Now().UnixNano(), int64(nodeClock.Now()))
	}
}

type childProcess struct {
	t      *testing.T
	pid    int
	input  io.Writer
	output io.Reader
}

func startChild(t *testing.T) *childProcess {
	if err := CheckSupport(); err != nil {
		t.Skip(err)
	}
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env = append(os.Environ(), childVariable+"=1")
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, child.Start()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = child.Wait() })
	return &childProcess{t, child.Process.Pid, input, output}
}

func (c *childProcess) readClocks() (monotonic time.Duration, wall time.Time, nodeTime time.Duration) {
	var nanoseconds int64
	fmt.Fprintln(c.input)
	if _, err := fmt.Fscanln(c.output, &monotonic, &nanoseconds, &nodeTime); err != nil {
		c.t.Fatal(err)
	}
	return monotonic, time.Unix(0, nanoseconds), nodeTime
}

// applyPatch calls patch while the child is stopped.
func (c *childProcess) applyPatch(patch func(pid int) error) {
	err := ErrBusy
	for errors.Is(err, ErrBusy) {
		err = errors.Join(unix.Kill(c.pid, unix.SIGSTOP), unix.Waitid(unix.P_PID, c.pid, &unix.Siginfo{}, unix.WSTOPPED, nil),
			patch(c.pid), unix.Kill(c.pid, unix.SIGCONT))
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *childProcess) adjustClocks(adjustment Adjustment) {
	c.applyPatch(func(pid int) error { return Adjust(pid, adjustment) })
}

func TestStopBootClockPreventsJumpAfterFrozenClock(t *testing.T) {
	child := startChild(t)
	child.readClocks() // The child has created its clocks once it answers.
	for range 2 {
		child.applyPatch(StopBootClock)
		child.adjustClocks(Adjustment{Rate: 0.001})
		monotonicBefore, _, _ := child.readClocks()
		_, _, nodeTimeBefore := child.readClocks()
		time.Sleep(100 * time.Millisecond)
		// The step makes the child's bootclock.Clock read the boot clock.
		child.adjustClocks(Adjustment{Rate: 1, WallClockStep: time.Second})
		_, _, nodeTimeAfter := child.readClocks()
		monotonicAfter, _, _ := child.readClocks()
		if elapsed, maxElapsed := nodeTimeAfter-nodeTimeBefore, monotonicAfter-monotonicBefore; elapsed <= 0 || elapsed > maxElapsed {
			t.Errorf("the node time advanced by %v, expected more than 0 and at most the monotonic clock's %v", elapsed, maxElapsed)
		}
	}
}

func TestAdjustChangesBothClocksOfAChild(t *testing.T) {
	child := startChild(t)
	previous, _, _ := child.readClocks()
	for _, adjustment := range []Adjustment{{Rate: 0.001, WallClockStep: 2 * time.Hour}, {Rate: 4}} {
		child.adjustClocks(adjustment)
		outerStart := time.Now()
		first, _, _ := child.readClocks()
		const innerDuration = 20 * time.Millisecond
		time.Sleep(innerDuration)
		second, wall, _ := child.readClocks()
		trueDuration := time.Duration(float64(second-first) / adjustment.Rate)
		if outerDuration := time.Since(outerStart); first < previous || trueDuration < innerDuration || trueDuration > outerDuration {
			t.Errorf("at rate %v the clock read %v, %v and %v, expected it to rise by %v to %v times the rate between the last two",
				adjustment.Rate, previous, first, second, innerDuration, outerDuration)
		}
		if offset := time.Until(wall); offset < time.Hour || offset > 3*time.Hour {
			t.Errorf("the wall clock is %v ahead, expected about 2h", offset)
		}
		previous = second
	}
}
