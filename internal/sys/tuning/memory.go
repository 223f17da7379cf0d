package tuning

import (
	"os"
	"runtime/debug"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// LeastMemory is what every node needs. The limits in the code are those of a node that has just this much.
	LeastMemory = 1 << 30
	// mostGrowth is where those limits stop growing: a longer queue would only make requests wait longer.
	mostGrowth = 8
	// A node with no limit of its own takes one of so many parts of its machine, on which other programs may run.
	machineParts = 2
)

var memory atomic.Int64

// Memory returns how many bytes this node may use. That is LeastMemory until FindMemory has been called.
func Memory() int64 { return max(memory.Load(), LeastMemory) }

// Grown takes a limit that suits LeastMemory, and returns the one for this node.
// Call it when a part of the node is made: a package's variables are set before the memory is known.
//
// A limit on what other nodes must hold too, such as a table's tail, needs GrownFor with the smallest member's memory.
func Grown[N int | int64](limit N) N { return GrownFor(Memory(), limit) }

// GrownFor is Grown for a node with so many bytes.
func GrownFor[N int | int64](memory int64, limit N) N {
	return N(float64(limit) * min(max(float64(memory)/LeastMemory, 1), mostGrowth))
}

// FindMemory settles Memory. given is what the operator has said, or 0. It must come before Run, which changes Go's limit.
func FindMemory(given int64) {
	if given == 0 && os.Getenv("GOMEMLIMIT") != "" && os.Getenv("GOMEMLIMIT") != "off" {
		given = debug.SetMemoryLimit(-1)
	}
	container, _ := memlimit.FromCgroup() // Both are 0 if there is no limit, or no way to tell.
	machine, _ := memlimit.FromSystem()
	memory.Store(int64(usable(uint64(given), container, machine)))
}

// usable takes 0 for what is not known.
func usable(given, container, machine uint64) uint64 {
	confined := container != 0 && container < machine
	switch {
	case confined && given != 0:
		return min(given, container)
	case confined:
		return container
	case given != 0:
		return given
	}
	return machine / machineParts
}
