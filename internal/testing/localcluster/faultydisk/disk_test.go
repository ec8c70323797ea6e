package faultydisk

import (
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestConditionsApplyToChildren(t *testing.T) {
	disk, err := New()
	if err != nil {
		t.Skipf("this host permits no seccomp listener: %v", err)
	}
	defer disk.Close()
	path := filepath.Join(t.TempDir(), "file")
	startCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.Command(name, append(arguments, path)...)
		if err := disk.RunOnThread(command.Start); err != nil {
			t.Fatal(err)
		}
		return command
	}
	for _, isFull := range []bool{true, false} {
		disk.SetConditions(Conditions{IsFull: isFull})
		if err := startCommand("fallocate", "-l", "4096").Wait(); (err != nil) != isFull {
			t.Errorf("fallocate has the error %v while IsFull is %t", err, isFull)
		}
	}
	const delay = 200 * time.Millisecond
	for _, conditions := range []Conditions{{SyncDelay: delay}, {StallDuration: delay, StallPeriod: time.Hour}} {
		startTime := time.Now()
		disk.SetConditions(conditions)
		if err := startCommand("sync").Wait(); err != nil || time.Since(startTime) < delay {
			t.Errorf("a sync under %+v took %v with the error %v, expected at least %v and none", conditions, time.Since(startTime), err, delay)
		}
	}
	disk.SetConditions(Conditions{SyncDelay: time.Hour})
	time.AfterFunc(delay, func() { disk.SetConditions(Conditions{}) })
	if err := startCommand("sync").Wait(); err != nil {
		t.Errorf("a sync whose delay was ended has the error %v, expected none", err)
	}
}
