package tuning

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// hasFreshHeap reports whether a test is in a process of its own, whose heap is as small as that of a node which has just started.
// If not, it has run the test in one.
func hasFreshHeap(t *testing.T) bool {
	if os.Getenv("TEST_FRESH_HEAP") != "" {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), "TEST_FRESH_HEAP=1")
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return false
}

func TestAProcessWithFewAddressesLivesOnWithoutHugePages(t *testing.T) {
	if !hasFreshHeap(t) {
		return
	}
	self, _ := procfs.Self()
	stat, err := self.Stat()
	if err != nil {
		t.Fatal(err)
	}
	most := uint64(stat.VirtualMemory()) + 4<<30
	if err := unix.Setrlimit(unix.RLIMIT_AS, &unix.Rlimit{Cur: most, Max: most}); err != nil {
		t.Fatal(err)
	}
	adviseHeap(8 << 30)
	if !mayMapTwice(1<<30) || mayMapTwice(3<<30) {
		t.Error("a claim should be made only if it leaves as much again")
	}
}

func TestLaterAllocationsLieWhereHugePagesWereAskedFor(t *testing.T) {
	if !hasFreshHeap(t) {
		return
	}
	resident := func() int {
		self, _ := procfs.Self()
		stat, err := self.Stat()
		if err != nil {
			t.Fatal(err)
		}
		return stat.ResidentMemory()
	}
	garbage = make([]byte, 8<<20) // Go clears all of a new slice if any part of it has been used before.
	garbage = nil
	runtime.GC()
	before := resident()
	if adviseHeap(2 << 30); resident()-before > 256<<20 {
		t.Errorf("asking took %d MiB", (resident()-before)>>20)
	}
	garbage = make([]byte, 64<<20)
	address := uintptr(unsafe.Pointer(&garbage[len(garbage)-1]))
	maps, _ := os.ReadFile("/proc/self/smaps")
	_, noHugePages := os.Stat("/sys/kernel/mm/transparent_hugepage")
	inside, advised := false, false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			inside = from <= address && address < to
		}
		advised = advised || inside && strings.HasPrefix(line, "VmFlags:") && strings.Contains(line, " hg")
	}
	if advised != (noHugePages == nil) {
		t.Errorf("advised: %v, where the kernel's huge pages give %v", advised, noHugePages)
	}
}
