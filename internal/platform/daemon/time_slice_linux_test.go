package daemon

import (
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTimeSliceLeavesThePriorityUnchanged(t *testing.T) {
	runtime.LockOSThread() // The thread exits with the test.
	lowerThreadPriority()
	original, err := unix.SchedGetAttr(0, 0)
	if err != nil || original.Runtime == 0 || original.Policy != unix.SCHED_NORMAL || original.Nice < 0 {
		t.Skipf("the time slice does not apply to the attributes %+v (error: %v)", original, err)
	}
	setTimeSlice(loopTimeSlice)
	if actual, err := unix.SchedGetAttr(0, 0); err != nil || actual.Runtime != uint64(loopTimeSlice) || actual.Nice != original.Nice {
		t.Errorf("the attributes are %+v (error: %v), expected a slice of %v and a nice value of %d", actual, err, loopTimeSlice, original.Nice)
	}
	setTimeSlice(0)
	if actual, err := unix.SchedGetAttr(0, 0); err != nil || actual.Runtime == uint64(loopTimeSlice) {
		t.Errorf("the attributes are %+v (error: %v), expected the default slice", actual, err)
	}
}
