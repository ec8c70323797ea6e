package affinity

import (
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestChildRunsOnAReservedCore(t *testing.T) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var original, remaining unix.CPUSet
	if err := unix.SchedGetaffinity(0, &original); err != nil || original.Count() < 2 {
		t.Skipf("this process may use %d cores (error %v), expected at least 2", original.Count(), err)
	}
	if _, err := ReserveCores(original.Count()); err == nil {
		t.Fatal("ReserveCores left this process no core")
	}
	cores, err := ReserveCores(1)
	if err != nil {
		t.Fatal(err)
	}
	var status []byte
	err = RunOnCore(cores[0], func() (err error) {
		status, err = exec.Command("cat", "/proc/self/status").Output()
		return err
	})
	if expected := fmt.Sprintf("Cpus_allowed_list:\t%d\n", cores[0]); err != nil || !strings.Contains(string(status), expected) {
		t.Errorf("the child's status is %q with error %v, expected %q in it", status, err, expected)
	}
	if err := unix.SchedGetaffinity(0, &remaining); err != nil || remaining.IsSet(cores[0]) || remaining.Count() != original.Count()-1 {
		t.Errorf("this thread may use %d cores (error %v), expected all but core %d", remaining.Count(), err, cores[0])
	}
	if err := setProcessAffinity(&original); err != nil {
		t.Fatal(err)
	}
}

func TestDiskInterruptCoreIsNotReserved(t *testing.T) {
	var allowed unix.CPUSet
	for _, core := range []int{2, 3, 5, 7} {
		allowed.Set(core)
	}
	for diskCore, expected := range map[int][]int{-1: {3, 5, 7}, 0: {3, 5, 7}, 5: {2, 3, 7}, 7: {2, 3, 5}} {
		if actual := selectReservedCores(&allowed, 3, diskCore); !slices.Equal(actual, expected) {
			t.Errorf("reserved %v with the disk's interrupts on core %d, expected %v", actual, diskCore, expected)
		}
	}
}
