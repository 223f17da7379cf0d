package tuning

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"golang.org/x/sys/unix"
)

// hugePages asks Linux to back a busy node's heap with pages of 2 MiB. Most distributions do that only
// on request, and Go makes none. They save address translations, which a heap full of connections
// and filters needs at nearly every access. A quiet node does without, since they waste memory.
type hugePages struct {
	on     bool
	inHeap *int
}

// fit must be called again and again, because the heap's new parts don't inherit the advice.
func (p *hugePages) fit(want bool) {
	if !want && !p.on || os.Getenv("NOHUGE") != "" {
		return
	}
	advice := unix.MADV_NOHUGEPAGE
	if p.on = want; want {
		advice = unix.MADV_HUGEPAGE
	}
	p.inHeap = new(int)
	inHeap := reflect.ValueOf(p.inHeap).Pointer()
	maps, _ := os.ReadFile("/proc/self/maps") // Without it, or if the kernel refuses, pages stay small.
	for line := range strings.Lines(string(maps)) {
		// Go keeps its heap in one piece, far from all other mappings.
		const near = 64 << 30
		var start, end uintptr
		if _, err := fmt.Sscanf(line, "%x-%x rw-p", &start, &end); err == nil && uint64(max(start, inHeap)-min(start, inHeap)) < near {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, uintptr(advice))
		}
	}
}
