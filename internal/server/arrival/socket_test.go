package arrival

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSocketDatesEachByteByTheLastSampleWithoutIt(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	sender, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	defer sender.Close()
	var sendTimes, sampleTimes []time.Time
	sendByte := func() {
		_, err := sender.Write([]byte{0})
		requireNoError(t, err)
		sendTimes = append(sendTimes, time.Now())
		time.Sleep(2 * resolution)
	}
	sendByte() // It waits in the listener's queue.
	accepted, err := listener.AcceptTCP()
	requireNoError(t, err)
	defer accepted.Close()
	raw, err := accepted.SyscallConn()
	requireNoError(t, err)
	s := NewSocket(accepted, raw)
	for sampleTimes = append(sampleTimes, time.Time{}); len(sendTimes) < 3; sendByte() {
		sampleTimes = append(sampleTimes, time.Now())
		SampleSockets([]*Socket{s})
	}
	const kernelTick = 10 * time.Millisecond
	for index, sendTime := range sendTimes {
		s.RunRead(1, func() int {
			size, err := accepted.Read(make([]byte, 1))
			requireNoError(t, err)
			return size
		})
		if actual := s.GetArrivalTime(); actual.After(sendTime.Add(kernelTick)) || actual.Before(sampleTimes[index]) {
			t.Errorf("byte %d has the arrival time %v, expected %v to %v", index, actual, sampleTimes[index], sendTime)
		}
	}
}

func TestMessageCountsTheLongestWaitOfItsPartsButNotItsUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter Meter
		checkAge := func(expected time.Duration) {
			t.Helper()
			if actual := time.Since(meter.GetArrivalTime()); actual != expected {
				t.Errorf("the age is %v, expected %v", actual, expected)
			}
		}
		meter.RecordRead(time.Now().Add(-5 * time.Second))
		time.Sleep(time.Minute)
		meter.RecordRead(time.Now().Add(-time.Second))
		checkAge(5 * time.Second)
		meter.EndMessage()
		checkAge(time.Second)
		meter.RecordRead(time.Now())
		checkAge(0)
	})
}
