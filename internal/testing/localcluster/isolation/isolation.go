// Package isolation keeps the tests of one process from sharing ports and a disk with other processes.
//
// A package that starts real nodes declares
//
//	func TestMain(m *testing.M) { isolation.RunPackage(m) }
//
// With the privilege to create namespaces, the test process then has its own network, which has only loopback, and its
// own tmpfs. Its temporary directories are on that tmpfs, so that the fsyncs of one test cannot stall the nodes of
// another, and the kernel deletes them even if the process is killed. Without the privilege, the process stays in the
// host's network, and uses /dev/shm if that is large enough.
package isolation

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The variables pass the state of the first test process to those that it executes.
const (
	// isolatedVariable is set once a process has entered its namespaces, or has found that it cannot.
	isolatedVariable = "SHEAF_TEST_IS_ISOLATED"
	// hostNetworkVariable is the path of the network namespace that the first process has left, if any.
	hostNetworkVariable = "SHEAF_TEST_HOST_NETWORK"
	// descriptorVariable holds a process ID, and the descriptor of a namespace that its children must not inherit.
	descriptorVariable = "SHEAF_TEST_NAMESPACE_DESCRIPTOR"
	// diskVariable is the original temporary directory.
	diskVariable = "SHEAF_TEST_DISK_DIRECTORY"
	// selectedTestVariable is the name of the test for which RunTest has started the process.
	selectedTestVariable = "SHEAF_TEST_SELECTED"
)

const (
	sharedMemoryDirectory = "/dev/shm"
	// minSharedMemoryBytes allows for the data directories of all packages at once.
	minSharedMemoryBytes = 8 << 30
)

// RunPackage is the body of a TestMain. Benchmarks keep the disk, since they measure it.
func RunPackage(m *testing.M) { runIsolated(m, hasBenchmarkFlag()) }

// RunPackageOnDisk is RunPackage for a package that examines the disk.
func RunPackageOnDisk(m *testing.M) { runIsolated(m, true) }

func runIsolated(m *testing.M, keepsDisk bool) {
	if os.Getenv(isolatedVariable) == "" {
		// A namespace belongs to a thread, and only execve makes it that of the whole process.
		runtime.LockOSThread()
		log.Fatalf("isolate the test process: %v", executeIsolated(keepsDisk))
	}
	var processID, descriptor int
	if _, err := fmt.Sscan(os.Getenv(descriptorVariable), &processID, &descriptor); err == nil && processID == os.Getpid() {
		unix.CloseOnExec(descriptor)
	}
	m.Run()
}

// executeIsolated replaces the process by itself in new namespaces. It returns only with an error.
func executeIsolated(keepsDisk bool) error {
	executablePath, err := os.Executable()
	if err != nil {
		return err
	}
	variables := map[string]string{isolatedVariable: "1", diskVariable: getDiskDirectory()}
	memoryDirectory := findSharedMemory()
	// The descriptor outlasts execve, and keeps the namespace in which the process began within its reach.
	hostNetwork, err := unix.Open("/proc/self/ns/net", unix.O_RDONLY, 0)
	if err != nil {
		return os.NewSyscallError("open /proc/self/ns/net", err)
	}
	variables[descriptorVariable] = fmt.Sprintf("%d %d", os.Getpid(), hostNetwork)
	if unix.Unshare(unix.CLONE_NEWNET|unix.CLONE_NEWNS) == nil {
		if os.Getenv(hostNetworkVariable) == "" {
			variables[hostNetworkVariable] = fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), hostNetwork)
		}
		if err := enableLoopback(); err != nil {
			return err
		}
		// A container may permit namespaces and forbid mounts.
		mountPoint := filepath.Join(getDiskDirectory(), "sheaf-tmpfs")
		if mountPrivateTmpfs(mountPoint) == nil {
			memoryDirectory = mountPoint
		}
	}
	if memoryDirectory != "" && !keepsDisk {
		variables["TMPDIR"] = memoryDirectory
	}
	for name, value := range variables {
		err = errors.Join(err, os.Setenv(name, value))
	}
	if err != nil {
		return err
	}
	return unix.Exec(executablePath, os.Args, os.Environ())
}

func hasBenchmarkFlag() bool {
	return regexp.MustCompile(`(?m)^--?test\.bench(=|$)`).MatchString(strings.Join(os.Args[1:], "\n"))
}

func getDiskDirectory() string {
	if directory := os.Getenv(diskVariable); directory != "" {
		return directory
	}
	return os.TempDir()
}

// findSharedMemory returns "" unless sharedMemoryDirectory can hold the tests' data and scripts.
func findSharedMemory() string {
	var status unix.Statfs_t
	if unix.Statfs(sharedMemoryDirectory, &status) != nil || unix.Access(sharedMemoryDirectory, unix.W_OK) != nil {
		return ""
	}
	if status.Flags&unix.ST_NOEXEC != 0 || status.Bavail*uint64(status.Bsize) < minSharedMemoryBytes {
		return ""
	}
	return sharedMemoryDirectory
}

func enableLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("socket", err)
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return os.NewSyscallError("ioctl SIOCSIFFLAGS", unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request))
}

// mountPrivateTmpfs mounts a tmpfs that only the present mount namespace sees. All test processes share the mount point.
func mountPrivateTmpfs(mountPoint string) error {
	if err := os.MkdirAll(mountPoint, 0o700); err != nil {
		return err
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return err
	}
	return unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "")
}

// CreateDiskDirectory is testing.T.TempDir for a test that examines the disk or its file system.
func CreateDiskDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp(getDiskDirectory(), "sheaf-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(directory); err != nil {
			t.Error(err)
		}
	})
	return directory
}

// RunInHostNetwork returns the combined output of a command that may download, such as go build.
func RunInHostNetwork(command *exec.Cmd) (output []byte, err error) {
	path := os.Getenv(hostNetworkVariable)
	if path == "" {
		return command.CombinedOutput()
	}
	namespace, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, so no other goroutine sees its namespace.
		err := os.NewSyscallError("setns", unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET))
		if err == nil {
			output, err = command.CombinedOutput()
		}
		result <- err
	}()
	err = <-result
	return output, err
}

// RunTest runs body as the rest of the test t, in a new process with namespaces of its own. That process repeats
// everything that precedes the call, in t and in its parents.
func RunTest(t *testing.T, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(selectedTestVariable) == t.Name() {
		body(t)
		return
	}
	executablePath, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), executablePath, "-test.run="+pattern, "-test.v")
	if deadline, hasDeadline := t.Deadline(); hasDeadline {
		command.Args = append(command.Args, "-test.timeout="+time.Until(deadline).String())
	}
	command.Env = append(os.Environ(), isolatedVariable+"=", selectedTestVariable+"="+t.Name())
	command.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
	// The signal is sent when the thread that started the process ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := command.CombinedOutput()
	hasResult := func(result string) bool { return strings.Contains(string(output), "--- "+result+": "+t.Name()+" (") }
	switch {
	case err == nil && hasResult("SKIP"):
		t.Skipf("%s", output)
	case err != nil || !hasResult("PASS"):
		t.Fatalf("the test's process did not pass it: %v\n%s", err, output)
	}
}
