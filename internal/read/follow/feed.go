package follow

import (
	"context"
	"errors"
	"iter"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/peercache"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/limit"
)

const (
	// The updates of all of a node's feeds take one in keptShare of its memory, or keptBytes if that is more. The oldest are dropped first.
	keptShare, keptBytes = 32, 64 << 20
	// keepFor is how far a follower may fall behind before it has to read by itself.
	keepFor = 5 * time.Second
	// maxUpdateBytes has room for the largest ordinary write.
	maxUpdateBytes = 24 << 20
	// blockBytes is all that a follower holds of an update while its client does not read.
	blockBytes = 32 << 10

	// About what an update takes besides its text, and each element of its ends.
	updateOverhead, endOverhead = 256, 32
)

var errTooLarge = errors.New("the new rows are too large to keep")

// spareBlocks has the full blocks of dropped updates. A busy table's text would otherwise be a tenth of all that a node allocates.
var spareBlocks = sync.Pool{New: func() any { return new([blockBytes]byte) }}

// feed is the newest rows of one query, as text.
type feed struct {
	query  *scan.Prepared
	memory limit.Hold // of the query
	// ctx ends when the feed does, with the reason as its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc

	version   uint64    // up to which it has read
	updates   []*update // in order, but there may be gaps
	followers int
	waiting   map[*follower]struct{} // those that have had everything
}

// update is the rows of the versions above after, up to through. Its text never changes once
// it is in a feed.
type update struct {
	feed           *feed // nil once that has ended
	after, through uint64
	made           time.Time

	blocks  [][]byte // all but the last have blockBytes
	size    int64
	ends    []end // of the versions that have rows
	charged int64
	// senders counts the followers that are using its text. It rises only under Hub.mu, while the update is in its feed.
	senders *atomic.Int32
}

// end is where a version's rows end in an update's text.
type end struct {
	version uint64
	offset  int64
}

// find returns the update that has the version after this one, or nil.
func (f *feed) find(version uint64) *update {
	i := sort.Search(len(f.updates), func(i int) bool { return f.updates[i].through > version })
	if i == len(f.updates) || f.updates[i].after > version {
		return nil
	}
	return f.updates[i]
}

// textAfter returns what follows the rows up to version and skip bytes more, as far as the end
// of a block, and whether that is the last of the update.
func (u *update) textAfter(version uint64, skip int64) (text []byte, last bool) {
	at := skip
	if i := sort.Search(len(u.ends), func(i int) bool { return u.ends[i].version > version }); i > 0 {
		at += u.ends[i-1].offset
	}
	if at < u.size {
		text = u.blocks[at/blockBytes][at%blockBytes:]
	}
	return text, at+int64(len(text)) == u.size
}

// fill encodes a result, whose last column is the version, into an update.
func (h *Hub) fill(u *update, result *scan.Result) error {
	if err := h.charge(u, updateOverhead); err != nil {
		return err
	}
	return interchange.WriteNDJSON(filler{h, u}, nil, func(yield func(*rows.Batch, error) bool) {
		for batch, err := range result.Batches(peercache.Patiently(u.feed.ctx)) {
			if err != nil {
				yield(nil, err)
				return
			}
			for version, part := range byVersion(batch) {
				if !yield(part, nil) {
					return
				}
				if n := len(u.ends); n > 0 && u.ends[n-1].version == version {
					u.ends = u.ends[:n-1]
				} else if err := h.charge(u, endOverhead); err != nil {
					yield(nil, err)
					return
				}
				// WriteNDJSON has written all of a batch before it asks for the next.
				u.ends = append(u.ends, end{version, u.size})
			}
		}
	})
}

// byVersion cuts a batch where its last column changes, and leaves that column out.
func byVersion(b *rows.Batch) iter.Seq2[uint64, *rows.Batch] {
	return func(yield func(uint64, *rows.Batch) bool) {
		width := len(b.Columns) - 1
		versions := &b.Columns[width]
		for lo, hi := 0, 0; lo < b.Rows; lo = hi {
			for hi < b.Rows && versions.Int(hi) == versions.Int(lo) {
				hi++
			}
			part := b.Slice(lo, hi)
			part.Schema, part.Columns = part.Schema[:width], part.Columns[:width]
			if !yield(uint64(versions.Int(lo)), part) {
				return
			}
		}
	}
}

// filler appends to an update's blocks.
type filler struct {
	hub *Hub
	*update
}

func (f filler) Write(text []byte) (int, error) {
	for rest := text; len(rest) > 0; {
		if f.size%blockBytes == 0 {
			f.blocks = append(f.blocks, nil)
		}
		block := &f.blocks[len(f.blocks)-1]
		n := min(len(rest), blockBytes-len(*block))
		if need := len(*block) + n; need > cap(*block) {
			// Most updates are small, so the first block starts small.
			room := min(max(need, 2*int(f.size)), blockBytes)
			if err := f.hub.charge(f.update, int64(room-cap(*block))); err != nil {
				return 0, err
			}
			*block = append(newBlock(room), *block...)
		}
		*block, rest = append(*block, rest[:n]...), rest[n:]
		f.size += int64(n)
	}
	return len(text), nil
}

func newBlock(room int) []byte {
	if room == blockBytes {
		return spareBlocks.Get().(*[blockBytes]byte)[:0]
	}
	return make([]byte, 0, room)
}

// charge makes room for more of an update that is being made.
func (h *Hub) charge(u *update, bytes int64) error {
	if u.charged+bytes > maxUpdateBytes {
		return errTooLarge
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for h.bytes+bytes > h.room {
		if len(h.kept) == 0 {
			return errTooLarge
		}
		h.dropOldestLocked()
	}
	h.bytes, u.charged = h.bytes+bytes, u.charged+bytes
	return nil
}

func (h *Hub) dropOldestLocked() {
	u := h.kept[0]
	h.kept[0], h.kept = nil, h.kept[1:]
	h.bytes -= u.charged
	if f := u.feed; f != nil {
		f.updates[0], f.updates = nil, f.updates[1:] // The oldest of all is its own feed's oldest.
	}
	if u.senders.Load() > 0 {
		return
	}
	for _, block := range u.blocks {
		if cap(block) == blockBytes {
			spareBlocks.Put((*[blockBytes]byte)(block[:blockBytes]))
		}
	}
}
