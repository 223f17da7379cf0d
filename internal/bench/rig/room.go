package rig

import (
	"fmt"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/turntable-db/turntable/internal/local/up"
)

// What one write of the peak day takes, in bytes (journal/r7-a-rig-for-separate-machines.md).
const (
	// Its copies in packs stay for packLife, and those in files that compactions replace for replacedLife. The last copy stays for good.
	packBytes, packLife         = 1500, 17 * time.Minute
	replacedBytes, replacedLife = 700, 28 * time.Minute
	lastingBytes                = 250
	// A generator has it in its plan, its record and its checks, and saves it.
	memoryBytes, recordBytes = 500, 50
	// A write of the Harrowgate load has so many times the rows.
	harrowgateFactor = 4
)

// Needs is what each machine of a run must have, in bytes.
type Needs struct{ StoreDisk, GeneratorMemory, GeneratorDisk float64 }

// Needs estimates those for a run that has been settled.
func (r *Run) Needs() Needs {
	c := r.Load
	length, extra := c.Warmup+c.Duration, max(c.Flood.Rate-c.Shape.Rate, 0)*c.Flood.Length.Seconds()
	within := func(life time.Duration) float64 { return c.Shape.Rate*min(length, life).Seconds() + extra }
	writes, past := within(length), c.Shape.Rate*c.Age.Seconds()
	stored := (within(packLife)*packBytes + within(replacedLife)*replacedBytes + (writes+past)*lastingBytes) * float64(r.Copies)
	if !c.Shape.PeakDay {
		stored *= harrowgateFactor
	}
	each := writes / float64(len(r.Generators))
	return Needs{stored / float64(len(r.Stores)), each * memoryBytes, each * recordBytes}
}

func (n Needs) String() string {
	return fmt.Sprintf("Each store needs about %.1f GB of disk, and each generator %.1f GB of memory and %.1f GB of disk.",
		n.StoreDisk/1e9, n.GeneratorMemory/1e9, n.GeneratorDisk/1e9)
}

// checkRoom fails before the run, rather than in its last minutes.
func (m *machine) checkRoom() error {
	needs, disk := m.Needs(), freeDisk(m.Work)
	memory, unknown := memlimit.FromSystem()
	switch {
	case m.Role == up.RoleStore && disk < needs.StoreDisk:
		return fmt.Errorf("%s has %.1f GB free, and the run needs %.1f GB there: add stores, or keep one copy", m.Work, disk/1e9, needs.StoreDisk/1e9)
	case m.Role != RoleGenerator:
	case disk < needs.GeneratorDisk:
		return fmt.Errorf("%s has %.1f GB free, and the record needs %.1f GB: add generators", m.Work, disk/1e9, needs.GeneratorDisk/1e9)
	case unknown == nil && float64(memory) < needs.GeneratorMemory:
		return fmt.Errorf("this machine has %.1f GB of memory, and the run needs %.1f GB: add generators", float64(memory)/1e9, needs.GeneratorMemory/1e9)
	}
	return nil
}
