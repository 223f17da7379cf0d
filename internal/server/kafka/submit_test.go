package kafka

import (
	"sync"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// Each stand-in for the write service has an Append, which may block. These call it once the door waits for the outcome.

type lazyOutcome func() (table.Receipt, error)

func (o lazyOutcome) Result() (table.Receipt, error) { return o() }

func (o lazyOutcome) Wait() bool {
	receipt, err := o()
	return err == nil && !receipt.Duplicate
}

// offsetsPerVersion puts each write at an offset that tells its version.
const offsetsPerVersion = 1000

func lazily(do func(write.Write) (table.Receipt, error), w *write.Write) write.Outcome {
	return lazyOutcome(sync.OnceValues(func() (table.Receipt, error) {
		r, err := do(*w)
		r.End = int64(r.Version)*offsetsPerVersion + w.Rows + w.Rejects - w.ExtraLines
		return r, err
	}))
}

func (f *fake) Submit(w *write.Write) write.Outcome     { return lazily(f.Append, w) }
func (u *draining) Submit(w *write.Write) write.Outcome { return lazily(u.Append, w) }
func (u *loaded) Submit(w *write.Write) write.Outcome   { return lazily(u.Append, w) }
func (g *gated) Submit(w *write.Write) write.Outcome    { return lazily(g.Append, w) }
func (s *slow) Submit(w *write.Write) write.Outcome     { return lazily(s.Append, w) }
