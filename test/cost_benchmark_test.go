package test

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

const (
	costWarmup   = 2 * time.Second
	costDuration = 6 * time.Second
	// costCountDuration leaves time in costDuration for perf to attach to every thread.
	costCountDuration = 4 * time.Second
	// maxProcessesPerPerf keeps perf below the limit on open files. It opens one for each event and thread.
	maxProcessesPerPerf = 20

	systemCallEventPrefix = "syscalls:sys_enter_"
)

// countedSystemCalls are reported apart from the total.
var countedSystemCalls = []string{"futex", "epoll_pwait", "nanosleep", "read", "write", "recvmmsg", "sendmmsg", "io_uring_enter"}

// BenchmarkCostPerWrite counts the nodes' system calls, context switches and allocations during a run of
// 'sheaf bench', whose reads and watches are included. It needs perf and the right to use tracepoints.
// $SHEAF_BINARY selects another version of both the nodes and the generator.
func BenchmarkCostPerWrite(b *testing.B) {
	if _, err := exec.LookPath("perf"); err != nil {
		b.Skip(err)
	}
	binaryPath := cmp.Or(os.Getenv("SHEAF_BINARY"), clustertest.BuildBinary(b))
	const city = "--tiles 2000 --overlaps 40000 --nodes 12 --machines 4"
	for _, load := range []struct{ name, flags string }{
		{"light", "--tiles 100"},
		{"packed", city},
		{"saturated", city + " --saturate --batch 64 --in-flight 32768"},
	} {
		b.Run(load.name, func(b *testing.B) {
			for b.Loop() {
				measureCosts(b, binaryPath, strings.Fields(load.flags))
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}

func measureCosts(b *testing.B, binaryPath string, flags []string) {
	directory := b.TempDir()
	var report bytes.Buffer
	command := exec.CommandContext(b.Context(), binaryPath, append([]string{
		"bench", "--json", "--data-dir", directory, "--warmup", costWarmup.String(), "--duration", costDuration.String(),
	}, flags...)...)
	command.Stdout = &report
	progress := bufio.NewScanner(must(command.StderrPipe())(b))
	checkNoError(b, command.Start())
	var eventCounts map[string]float64
	var lines []string
	for progress.Scan() {
		if lines = append(lines, progress.Text()); strings.Contains(progress.Text(), "sending the load") {
			time.Sleep(costWarmup)
			eventCounts = countNodeEvents(b, command.Process.Pid, must(filepath.Glob(filepath.Join(directory, "*")))(b)[0])
		}
	}
	if err := command.Wait(); err != nil {
		b.Fatalf("%s: %v\n%s", command, err, strings.Join(lines, "\n"))
	}
	var result struct{ Summary map[string]any }
	checkNoError(b, json.Unmarshal(report.Bytes(), &result))
	for _, name := range []string{"writes_per_second", "cpu_us_per_write", "packets_per_write", "fsyncs_per_write"} {
		b.ReportMetric(result.Summary[name].(float64), name)
	}
	for name, count := range eventCounts {
		b.ReportMetric(count/costCountDuration.Seconds()/result.Summary["writes_per_second"].(float64), name+"/write")
	}
}

// countNodeEvents returns the events of costCountDuration, summed over the children of the given process.
func countNodeEvents(b *testing.B, parentID int, clusterDirectory string) map[string]float64 {
	var processIDs []string
	for _, path := range must(filepath.Glob(formatProcessPath(parentID, "task/*/children")))(b) {
		processIDs = append(processIDs, strings.Fields(string(must(os.ReadFile(path))(b)))...)
	}
	events := []string{"context-switches", "page-faults", "raw_syscalls:sys_enter"}
	for _, name := range countedSystemCalls {
		events = append(events, systemCallEventPrefix+name)
	}
	nodes := must(topology.Load(filepath.Join(clusterDirectory, "topology.json")))(b).Nodes
	identity := must(credentials.LoadClient(filepath.Join(clusterDirectory, "credentials")))(b)

	var group errgroup.Group
	chunks := slices.Collect(slices.Chunk(processIDs, maxProcessesPerPerf))
	outputs := make([][]byte, len(chunks))
	for index, chunk := range chunks {
		group.Go(func() (err error) {
			command := exec.CommandContext(b.Context(), "perf", "stat", "-x", ",", "-e", strings.Join(events, ","),
				"-p", strings.Join(chunk, ","), "--timeout", fmt.Sprint(costCountDuration.Milliseconds()))
			if outputs[index], err = command.CombinedOutput(); err != nil {
				return fmt.Errorf("%s: %w\n%s", command, err, outputs[index])
			}
			return nil
		})
	}
	endTime := time.Now().Add(costCountDuration)
	firstCount, firstBytes := readAllocations(b, nodes, identity)
	time.Sleep(time.Until(endTime))
	lastCount, lastBytes := readAllocations(b, nodes, identity)
	checkNoError(b, group.Wait())

	counts := map[string]float64{"allocations": lastCount - firstCount, "allocated-bytes": lastBytes - firstBytes}
	for line := range strings.Lines(string(bytes.Join(outputs, nil))) {
		// A line is: count, unit, event, and fields that are not needed.
		if fields := strings.Split(line, ","); len(fields) > 2 {
			counts[strings.TrimPrefix(fields[2], systemCallEventPrefix)] += must(strconv.ParseFloat(fields[0], 64))(b)
		}
	}
	return counts
}

// readAllocations sums the nodes' heap allocations since they started.
func readAllocations(b *testing.B, nodes []topology.NodeSpec, identity *credentials.Client) (count, byteCount float64) {
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: identity.NewTLSConfig(""), DisableKeepAlives: true}}
	for _, node := range nodes {
		request := must(http.NewRequestWithContext(b.Context(), http.MethodGet, "https://"+node.ClientAddress+"/metrics", nil))(b)
		request.Header.Set("Authorization", "Bearer "+identity.Token)
		response, err := httpClient.Do(request)
		checkNoError(b, err)
		parser := expfmt.NewTextParser(model.LegacyValidation)
		families := must(parser.TextToMetricFamilies(response.Body))(b)
		checkNoError(b, response.Body.Close())
		count += families["go_memstats_mallocs_total"].Metric[0].Counter.GetValue()
		byteCount += families["go_memstats_alloc_bytes_total"].Metric[0].Counter.GetValue()
	}
	return count, byteCount
}
