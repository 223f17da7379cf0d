package commit

// An origin calls a write not written as soon as it has seen itself fenced, the write's epoch closed or its table altered. A catalog
// that goes back by a moment can forget each of those. A node that has slept meanwhile, with the write in its queue, could then land it.
// So no entry outlives the table.History in which it was forwarded. The origins that still wait forward theirs again.

// HistoryBegan says that the catalog has begun a new history. No Forward from an earlier one may follow it.
type HistoryBegan struct{}

func (HistoryBegan) event() {}

func (g *group) onNewHistory() {
	for _, f := range g.flights {
		f.outlived = true // Unless it has landed it will be refused, since its lane has ended.
	}
	g.queue.cancelUpTo(g.now, g.now)
	g.forward(g.outbox.attempts, g.outbox.to)
	g.advance()
}

// dropOutlived takes a swap that has been refused.
func (g *group) dropOutlived(f *flight) {
	if !f.outlived {
		return
	}
	for _, v := range f.versions {
		for _, w := range v.entries {
			g.queue.cancel(w.Write.Attempt)
		}
	}
}
