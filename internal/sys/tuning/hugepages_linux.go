package tuning

import (
	"os"
	"runtime/debug"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mostAdvised bounds the heap that gets huge pages, since Go keeps a megabyte of notes for each GiB that it has ever mapped.
const mostAdvised = 24 << 30

// AskForHugePages has a large heap use them where Linux gives them only to those who ask, as on Ubuntu and Amazon Linux.
// That saves a busy node about an eighth of its CPU (journal/r7-the-first-hour.md). Call it after FindMemory, and before Run.
func AskForHugePages() {
	mode, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory")
	countsUntouched := strings.TrimSpace(string(overcommit)) == "2"
	if Memory() >= roomyMemory && strings.Contains(string(mode), "[madvise]") && !countsUntouched {
		adviseHeap(min(highCeiling(Memory(), 0), mostAdvised))
	}
}

// adviseHeap asks for the addresses that the heap will use. Go has no call for that, but it never unmaps its heap,
// and fills it from the bottom. So one large object claims them, without touching a page, and is dropped.
func adviseHeap(bytes uint64) {
	if !mayMapTwice(int(bytes)) {
		return
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 62))
	var claim strings.Builder // whose room, unlike a slice's, is not cleared
	claim.Grow(int(bytes))
	claim.WriteByte(0)
	_ = unix.Madvise(unsafe.Slice(unsafe.StringData(claim.String()), bytes), unix.MADV_HUGEPAGE) // Small pages work too.
	claim.Reset()
	debug.FreeOSMemory()
}

// mayMapTwice reports whether Linux would grant such a claim, and leave room besides. Go ends a process whose allocation is refused,
// as under `ulimit -v`, or with a --memory above what the machine has.
func mayMapTwice(bytes int) bool {
	for range 2 {
		trial, err := unix.Mmap(-1, 0, bytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			return false
		}
		defer func() { _ = unix.Munmap(trial) }() // fails only for what is not mapped
	}
	return true
}
