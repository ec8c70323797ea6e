package hugepage

import (
	"os"
	"regexp"
	"strconv"
	"testing"
)

func TestReserveHeapAdvisesOnlyAddressSpaceAboveSmallPageBytes(t *testing.T) {
	if !canReserve() {
		t.Skip(`the huge page policy is not "madvise", or address space is limited`)
	}
	const totalBytes, smallPageBytes = 512 << 20, 128 << 20
	ReserveHeap(totalBytes, smallPageBytes)
	mappings, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	var advisedBytes, residentBytes int
	for _, match := range regexp.MustCompile(`(?ms)^Size: +(\d+).*?^Rss: +(\d+).*?^VmFlags:([^\n]*)`).FindAllSubmatch(mappings, -1) {
		sizeKiB, _ := strconv.Atoi(string(match[1]))
		residentKiB, _ := strconv.Atoi(string(match[2]))
		if regexp.MustCompile(`\bhg\b`).Match(match[3]) {
			advisedBytes, residentBytes = advisedBytes+sizeKiB<<10, residentBytes+residentKiB<<10
		}
	}
	if advisedBytes != totalBytes-smallPageBytes || residentBytes != 0 {
		t.Fatalf("%d bytes are advised and %d of them resident, expected %d and 0", advisedBytes, residentBytes, totalBytes-smallPageBytes)
	}
}
