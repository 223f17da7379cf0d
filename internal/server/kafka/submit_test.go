package kafka

import (
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// Each stand-in for the write service has an Append, which may block. These call it once the door waits for the outcome.

type outcomeFunc = func() (table.Receipt, error)

func lazily(do func(write.Write) (table.Receipt, error), w *write.Write) outcomeFunc {
	return func() (table.Receipt, error) { return do(*w) }
}

func (f *fake) Submit(w *write.Write) outcomeFunc     { return lazily(f.Append, w) }
func (u *draining) Submit(w *write.Write) outcomeFunc { return lazily(u.Append, w) }
func (u *loaded) Submit(w *write.Write) outcomeFunc   { return lazily(u.Append, w) }
func (g *gated) Submit(w *write.Write) outcomeFunc    { return lazily(g.Append, w) }
func (s *slow) Submit(w *write.Write) outcomeFunc     { return lazily(s.Append, w) }
