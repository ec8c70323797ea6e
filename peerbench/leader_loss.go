package main

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/faultydisk"
)

const (
	// idleDuration is the time over which the servers' CPU is measured with a watcher and no writes.
	idleDuration = 3 * time.Second
	// idleDelay keeps the work of the servers' start out of that measurement.
	idleDelay = 2 * time.Second
)

// leaderFaults lists the faults from which the leader never recovers.
var leaderFaults = []string{"kill-leader", "freeze-leader", "slow-leader"}

func (s scenario) losesLeader() bool { return slices.Contains(leaderFaults, s.Fault) }

// selectReplicas returns the replicas that the writers and the watcher use. When the leader is lost, a
// peer's clients use a survivor, which is their best case. Sheafstore's must find the new owner.
func (s scenario) selectReplicas(target peer, leaderIndex, replicaCount int) (writerIndex, watcherIndex int) {
	followerIndex := (leaderIndex + 1) % replicaCount
	if _, isSheafstore := target.(*sheafstorePeer); !s.losesLeader() {
		return leaderIndex, followerIndex
	} else if isSheafstore {
		return leaderIndex, leaderIndex
	}
	return followerIndex, followerIndex
}

// failLeader begins the fault at a random time in the first second of the window, so that it is
// not in phase with the servers' timers.
func (l *load) failLeader(servers *serverGroup, leaderIndex int) {
	l.sleepUntil(l.windowStart + rand.Int64N(int64(time.Second)))
	var err error
	switch leader := servers.commands[leaderIndex].Process; l.Fault {
	case "kill-leader":
		err = leader.Kill()
	case "freeze-leader":
		err = leader.Signal(syscall.SIGSTOP)
	case "slow-leader":
		servers.disks[leaderIndex].SetConditions(faultydisk.Slow)
	}
	if err != nil {
		log.Panicf("%s: %v", l.Fault, err)
	}
}

// measureIdleCPU returns the mean percentage of a core that a server uses.
func measureIdleCPU(servers *serverGroup) float64 {
	time.Sleep(idleDelay)
	start, before := time.Now(), servers.readCPUMicroseconds()
	time.Sleep(idleDuration)
	return roundValue(100 * (servers.readCPUMicroseconds() - before) / float64(time.Since(start).Microseconds()) / float64(len(servers.commands)))
}

// printLeaderLosses prints one row for each fault of each configuration that lost its leader.
func printLeaderLosses(output io.Writer, names []string, configurations [][]*runResult) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	header := "\nmedian (worst)\tfault\twrite gap, ms\twatcher gap, ms\tfailed writes\tidle CPU of a member, %\tp50 ack, ms\tp99 ack, ms\n"
	for index, runs := range configurations {
		for _, fault := range leaderFaults {
			selected := slices.DeleteFunc(slices.Clone(runs), func(r *runResult) bool { return r.Fault != fault })
			if len(selected) == 0 {
				continue
			}
			cells := []string{names[index], fault}
			for _, getValue := range []func(*runResult) float64{
				func(r *runResult) float64 { return r.LongestStall },
				func(r *runResult) float64 { return r.LongestWatcherStall },
				func(r *runResult) float64 { return float64(r.UnacknowledgedCount) },
				func(r *runResult) float64 { return r.IdleCPUPercent },
				func(r *runResult) float64 { return r.AcknowledgementP50 },
				getAcknowledgementP99,
			} {
				slices.SortFunc(selected, func(a, b *runResult) int { return cmp.Compare(getValue(a), getValue(b)) })
				text, _ := measure{getValue: getValue}.formatCell(selected)
				cells = append(cells, text)
			}
			fmt.Fprintf(table, "%s%s\n", header, strings.Join(cells, "\t"))
			header = ""
		}
	}
	return table.Flush()
}
