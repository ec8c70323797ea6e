package clock

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const childVariable = "SHEAF_CLOCK_TEST_CHILD"

// TestMain, in a child process, answers each line of its input with the readings of its two clocks.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	origin := time.Now()
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		fmt.Println(int64(time.Since(origin)), time.Now().UnixNano())
	}
}

func TestAdjustChangesBothClocksOfAChild(t *testing.T) {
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
	readClocks := func() (monotonic time.Duration, wall time.Time) {
		var nanoseconds int64
		fmt.Fprintln(input)
		if _, err := fmt.Fscanln(output, &monotonic, &nanoseconds); err != nil {
			t.Fatal(err)
		}
		return monotonic, time.Unix(0, nanoseconds)
	}
	adjustChild := func(adjustment Adjustment) {
		err := ErrBusy
		for errors.Is(err, ErrBusy) {
			pid := child.Process.Pid
			err = errors.Join(unix.Kill(pid, unix.SIGSTOP), unix.Waitid(unix.P_PID, pid, &unix.Siginfo{}, unix.WSTOPPED, nil),
				Adjust(pid, adjustment), unix.Kill(pid, unix.SIGCONT))
		}
		if err != nil {
			t.Fatal(err)
		}
	}

	previous, _ := readClocks()
	for _, adjustment := range []Adjustment{{Rate: 0.001, WallClockStep: 2 * time.Hour}, {Rate: 4}} {
		adjustChild(adjustment)
		outerStart := time.Now()
		first, _ := readClocks()
		const innerDuration = 20 * time.Millisecond
		time.Sleep(innerDuration)
		second, wall := readClocks()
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
