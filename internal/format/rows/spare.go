package rows

import "sync"

// spareBatches has the output of Readers that have ended. To grow a new one takes longer than to decode a few thousand rows.
var spareBatches sync.Pool

// BorrowMemory has a new Reader use the memory of an earlier one. No batch that it has passed on may be used after giveBack.
func (r *Reader) BorrowMemory() (giveBack func()) {
	if spare, ok := spareBatches.Get().(*Batch); ok {
		r.out = spare
		r.out.reset(r.output)
	}
	return func() {
		r.out.reset(r.output)
		r.trim()
		spareBatches.Put(r.out)
	}
}
