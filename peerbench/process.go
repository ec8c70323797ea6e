package main

import (
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/faultydisk"
)

const microsecondsPerTick = 10000 // USER_HZ is 100 on Linux.

type serverGroup struct {
	binary, directory string
	environment       []string
	commands          []*exec.Cmd
	// disks is empty, or has the disk of each server.
	disks []*faultydisk.Disk
}

// startServer starts one replica in its own directory, which holds configuration as server.conf.
func (g *serverGroup) startServer(configuration string, arguments ...string) error {
	directory := filepath.Join(g.directory, "replica"+strconv.Itoa(len(g.commands)))
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(directory, "server.conf"), []byte(configuration), 0o600); err != nil {
		return err
	}
	logFile, err := os.Create(filepath.Join(directory, "server.log"))
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(g.binary, arguments...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	command.Env = append(os.Environ(), "XDG_STATE_HOME="+g.directory)
	command.Env = append(command.Env, g.environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	start := command.Start
	if len(g.disks) > 0 {
		start = func() error { return g.disks[len(g.commands)].RunOnThread(command.Start) }
	}
	if err := start(); err != nil {
		return err
	}
	g.commands = append(g.commands, command)
	return nil
}

func (g *serverGroup) killServers() {
	for _, command := range g.commands {
		_ = command.Process.Kill() // It fails only if the server has exited.
		_ = command.Wait()
	}
	for _, disk := range g.disks {
		disk.SetConditions(faultydisk.Conditions{})
	}
	g.commands = nil
}

func (g *serverGroup) readCPUMicroseconds() (total float64) {
	for _, command := range g.commands {
		total += readProcessCPUMicroseconds(command.Process.Pid)
	}
	return total
}

// readProcessCPUMicroseconds returns the CPU time of pid, plus cutime+cstime of its reaped children.
func readProcessCPUMicroseconds(pid int) float64 {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		log.Panic(err)
	}
	fields := strings.Fields(string(content[strings.LastIndexByte(string(content), ')')+1:]))
	// The process's CPU clock has nanoseconds, and an idle server uses less than one tick of /proc a second.
	// This is the ID that clock_getcpuclockid(3) returns.
	var used unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|2), &used); err != nil {
		log.Panicf("read the CPU clock of process %d: %v", pid, err)
	}
	return float64(used.Nano())/1e3 + sumTicks(fields, 13, 14)
}

// readStealMicroseconds returns the time that the hypervisor withheld from all CPUs.
func readStealMicroseconds() float64 { return sumHostTicks(8) }

// readHostCPUMicroseconds returns user+nice+system+irq+softirq time of all CPUs.
func readHostCPUMicroseconds() float64 { return sumHostTicks(1, 2, 3, 6, 7) }

func sumHostTicks(indexes ...int) float64 {
	content, err := os.ReadFile("/proc/stat")
	if err != nil {
		log.Panic(err)
	}
	return sumTicks(strings.Fields(string(content)), indexes...)
}

func sumTicks(fields []string, indexes ...int) (microseconds float64) {
	for _, index := range indexes {
		ticks, _ := strconv.ParseFloat(fields[index], 64)
		microseconds += ticks * microsecondsPerTick
	}
	return microseconds
}

// cpuTimes holds CPU time in microseconds.
type cpuTimes struct{ servers, driver, host, steal float64 }

func readCPUTimes(servers *serverGroup) cpuTimes {
	return cpuTimes{servers.readCPUMicroseconds(), readProcessCPUMicroseconds(os.Getpid()), readHostCPUMicroseconds(), readStealMicroseconds()}
}

func (t cpuTimes) subtract(earlier cpuTimes) cpuTimes {
	return cpuTimes{t.servers - earlier.servers, t.driver - earlier.driver, t.host - earlier.host, t.steal - earlier.steal}
}
