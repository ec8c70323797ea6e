package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// maxClosedLoopRate sizes the timestamp arrays of a saturation run, which fails if it exceeds it.
	maxClosedLoopRate = 2_500_000
	preloadBatchSize  = 64
	// maxPreloadWorkers keeps the writes in flight within what every peer accepts.
	maxPreloadWorkers = 256
	warmupDuration    = time.Second
	drainTimeout      = 2 * time.Second
	requestTimeout    = 5 * time.Second
	pauseDuration     = 500 * time.Millisecond
	pausePeriod       = 5 * time.Second
)

// scenario is one load and fault. A rate of 0 is a closed loop.
type scenario struct {
	Rate        int    `json:"rate"`
	Fault       string `json:"fault"`
	WorkerCount int    `json:"worker_count"`
}

func parseScenario(text string, maxWorkerCount int) (s scenario, err error) {
	loadText, workerText, hasWorkerCount := strings.Cut(text, "@")
	rateText, fault, _ := strings.Cut(loadText, ":")
	s = scenario{Fault: fault, WorkerCount: maxWorkerCount}
	if rateText != "saturation" {
		if s.Rate, err = strconv.Atoi(rateText); err != nil || s.Rate <= 0 {
			return s, fmt.Errorf("rate is %q, expected a positive integer or saturation", rateText)
		}
	}
	if !slices.Contains([]string{"", "pause-leader", "pause-follower", "loss"}, fault) && !s.losesLeader() {
		return s, fmt.Errorf("fault is %q, expected pause-leader, pause-follower, kill-leader, freeze-leader, slow-leader or loss", fault)
	}
	if hasWorkerCount {
		if s.WorkerCount, err = strconv.Atoi(workerText); err != nil || s.WorkerCount < 1 || s.WorkerCount > maxWorkerCount {
			return s, fmt.Errorf("worker count is %q, expected 1 to -workers (%d)", workerText, maxWorkerCount)
		}
	}
	return s, nil
}

func waitForLeader(target peer) (leaderIndex int, err error) {
	err = retryUntil(20*time.Second, func() (err error) {
		leaderIndex, err = target.findLeader()
		return err
	})
	return leaderIndex, err
}

func preloadKeys(opts options, target peer) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	leaderIndex, err := waitForLeader(target)
	if err != nil {
		return err
	}
	write, err := target.connectWriters(ctx, leaderIndex)
	if err != nil {
		return err
	}
	keys, start := getWorkload().keys, time.Now()
	var nextKey, loadedCount atomic.Int64
	var group sync.WaitGroup
	for workerIndex := range min(opts.workerCount, maxPreloadWorkers) {
		group.Go(func() {
			for end := int(nextKey.Add(preloadBatchSize)); end-preloadBatchSize < keyCount && time.Since(start) < opts.preloadTimeout; end = int(nextKey.Add(preloadBatchSize)) {
				var batch []record
				for keyIndex := end - preloadBatchSize; keyIndex < min(end, keyCount); keyIndex++ {
					batch = append(batch, record{keys[keyIndex], formatValue(0, keyIndex)})
				}
				if write(workerIndex, batch) == nil {
					loadedCount.Add(int64(len(batch)))
				}
			}
		})
	}
	group.Wait()
	log.Printf("preloaded %d of %d keys in %.1f s", loadedCount.Load(), keyCount, time.Since(start).Seconds())
	return nil
}

// load sends the writes of one run. Times are on the clock of runState.
type load struct {
	scenario
	*runState
	batchSize                     int
	write                         writeFunc
	start, windowStart, windowEnd int64
	// queue holds the sequence numbers that are due, in the open loop.
	queue                                       chan int
	nextSequence, acknowledgedCount, errorCount atomic.Int64
}

func (l *load) sleepUntil(timestamp int64) { time.Sleep(time.Duration(timestamp - l.readClock())) }

// paceWrites blocks in nanosleep(2), because Go timers have about 1 ms granularity in an idle process.
func (l *load) paceWrites() {
	defer close(l.queue)
	for sequence := range l.scheduled {
		due := l.start + int64(sequence)*int64(time.Second)/int64(l.Rate)
		for remaining := due - l.readClock(); remaining > 0; remaining = due - l.readClock() {
			interval := syscall.NsecToTimespec(remaining)
			_ = syscall.Nanosleep(&interval, nil) // An interrupted sleep is repeated.
		}
		l.scheduled[sequence] = due
		l.queue <- sequence
	}
}

// claimBatch never waits for a batch to fill: in the open loop it takes only the writes that are due.
func (l *load) claimBatch(sequences []int) []int {
	if l.Rate == 0 {
		if now := l.readClock(); now < l.windowEnd {
			end := int(l.nextSequence.Add(int64(l.batchSize)))
			for sequence := end - l.batchSize; sequence < min(end, len(l.scheduled)); sequence++ {
				l.scheduled[sequence] = now
				sequences = append(sequences, sequence)
			}
		}
		return sequences
	}
	sequence, isDue := <-l.queue
	for isDue && l.readClock() < l.windowEnd+int64(drainTimeout) {
		if sequences = append(sequences, sequence); len(sequences) == l.batchSize {
			break
		}
		select {
		case sequence, isDue = <-l.queue:
		default:
			isDue = false
		}
	}
	return sequences
}

func (l *load) sendBatches(workerIndex int) {
	var batch []record
	for sequences := l.claimBatch(nil); len(sequences) > 0; sequences = l.claimBatch(sequences[:0]) {
		batch = batch[:0]
		for _, sequence := range sequences {
			batch = append(batch, l.buildRecord(sequence))
		}
		if err := l.write(workerIndex, batch); err != nil {
			if l.errorCount.Add(int64(len(batch))) == int64(len(batch)) {
				log.Printf("first write error in scenario %+v: %v", l.scenario, err)
			}
			continue
		}
		now := l.readClock()
		for _, sequence := range sequences {
			l.acknowledged[sequence] = now
		}
		l.acknowledgedCount.Add(int64(len(batch)))
	}
}

func (l *load) pauseProcess(process *os.Process) {
	for due := l.windowStart + int64(pausePeriod)/2; due < l.windowEnd; due += int64(pausePeriod) {
		l.sleepUntil(due)
		stopError := process.Signal(syscall.SIGSTOP)
		time.Sleep(pauseDuration)
		if err := errors.Join(stopError, process.Signal(syscall.SIGCONT)); err != nil {
			log.Printf("pause process %d: %v", process.Pid, err)
		}
	}
}

// waitUntilObserved waits while the watcher makes progress, for at most drainTimeout.
func (l *load) waitUntilObserved() {
	for previous, deadline := int64(-1), time.Now().Add(drainTimeout); time.Now().Before(deadline); time.Sleep(300 * time.Millisecond) {
		count := l.observedCount.Load()
		if count >= l.acknowledgedCount.Load() || count == previous {
			return
		}
		previous = count
	}
}

// sendWrites runs the load and its pauses, and returns the CPU time of the measurement window.
func (l *load) sendWrites(duration time.Duration, servers *serverGroup, leaderIndex int) cpuTimes {
	l.start = l.readClock()
	l.windowStart = l.start + int64(warmupDuration)
	l.windowEnd = l.windowStart + int64(duration)
	var group sync.WaitGroup
	if l.Rate > 0 {
		l.queue = make(chan int, len(l.scheduled))
		group.Go(l.paceWrites)
	}
	for workerIndex := range l.WorkerCount {
		group.Go(func() { l.sendBatches(workerIndex) })
	}
	switch replicaCount := len(servers.commands); l.Fault {
	case "kill-leader", "freeze-leader", "slow-leader":
		group.Go(func() { l.failLeader(servers, leaderIndex) })
	case "pause-leader":
		group.Go(func() { l.pauseProcess(servers.commands[leaderIndex].Process) })
	case "pause-follower": // With 3 replicas this is not the watcher's replica.
		group.Go(func() { l.pauseProcess(servers.commands[(leaderIndex+replicaCount-1)%replicaCount].Process) })
	}
	l.sleepUntil(l.windowStart)
	before := readCPUTimes(servers)
	l.sleepUntil(l.windowEnd)
	used := readCPUTimes(servers).subtract(before)
	group.Wait()
	l.waitUntilObserved()
	return used
}

func runScenario(opts options, target peer, servers *serverGroup, s scenario) (*runResult, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	leaderIndex, err := waitForLeader(target)
	if err != nil {
		return nil, err
	}
	writerIndex, watcherIndex := s.selectReplicas(target, leaderIndex, len(servers.commands))
	write, err := target.connectWriters(ctx, writerIndex)
	if err != nil {
		return nil, err
	}
	rate := s.Rate
	if rate == 0 {
		rate = maxClosedLoopRate
	}
	l := &load{scenario: s, runState: newRunState(int((warmupDuration + opts.duration).Seconds() * float64(rate))), batchSize: opts.batchSize, write: write}
	if err := target.startWatcher(ctx, watcherIndex, l.runState); err != nil {
		return nil, fmt.Errorf("start watcher: %w", err)
	}
	if s.Fault == "loss" {
		matches, err := target.listReplicationMatches()
		if err == nil {
			err = enablePacketLoss(opts.networkNamespace, matches)
		}
		if err != nil {
			return nil, err
		}
	}
	idleCPUPercent := 0.0
	if s.losesLeader() {
		idleCPUPercent = measureIdleCPU(servers)
	}
	// The garbage of the set-up would otherwise cause a collection of the driver within the window.
	runtime.GC()
	used := l.sendWrites(opts.duration, servers, leaderIndex)
	result := l.summarizeWindow(used)
	result.Peer, result.BatchSize, result.IdleCPUPercent = opts.peerName, opts.batchSize, idleCPUPercent
	if s.Fault == "loss" {
		if result.MatchedAndDroppedPackets, err = disablePacketLoss(opts.networkNamespace); err != nil {
			return nil, err
		}
	}
	if result.LeaderChanged = s.losesLeader(); !result.LeaderChanged {
		finalLeaderIndex, err := target.findLeader()
		result.LeaderChanged = err != nil || finalLeaderIndex != leaderIndex
	}
	switch {
	case l.wrongValueCount.Load() > 0:
		return nil, fmt.Errorf("the watcher received %d values that were not written to their keys", l.wrongValueCount.Load())
	case int(l.nextSequence.Load()) >= len(l.scheduled):
		return nil, fmt.Errorf("the rate exceeds maxClosedLoopRate (%d)", maxClosedLoopRate)
	}
	return result, nil
}
