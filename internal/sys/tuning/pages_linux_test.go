package tuning

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"testing"
)

func TestOnlyABusyNodesHeapAsksForHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("this kernel has no huge pages")
	}
	large := make([]byte, 8<<20)
	asks := func() bool {
		maps, err := os.ReadFile("/proc/self/smaps")
		if err != nil {
			t.Fatal(err)
		}
		at, within := reflect.ValueOf(large).Pointer(), false
		for line := range strings.Lines(string(maps)) {
			var start, end uintptr
			if _, err := fmt.Sscanf(line, "%x-%x ", &start, &end); err == nil {
				within = start <= at && at < end
			} else if within && strings.HasPrefix(line, "VmFlags:") {
				return strings.Contains(line, " hg")
			}
		}
		return false
	}
	var pages hugePages
	for _, want := range []bool{false, true, false} {
		if pages.fit(want); asks() != want {
			t.Errorf("the heap asks for huge pages: %v, but should: %v", !want, want)
		}
	}
	runtime.KeepAlive(large)
}
