package table

import (
	"math"
	"strconv"
)

// A stream is a series of writes that must land in order, such as one Kafka producer's batches
// for one partition. Its writes have ByStream names: the key is the stream's, and the sequence is
// the Place of the write's first row. A write lands only where the stream's last one ended.
//
// For that the dedup index has one more entry for each stream, under the name that End returns.
// Neither kind of entry is ever forgotten, so a repeat is recognized however late it comes.
//
// Places wrap around, so a long stream uses a name again. A write is therefore a repeat only if it
// is not ahead of the stream's end, and then of the newest landing of its name.

// Place is a row's place in its stream. A sender that gives up on a write leaves a gap that
// nothing can follow, so it starts a new generation, whose rows are numbered from 0 again.
type Place uint64

// Row numbers and generations wrap around where Kafka's sequence numbers and producer epochs do.
const rowNumbers, generations = 1 << 31, 1 << 15

// PlaceOf takes numbers that are not negative.
func PlaceOf(generation, row int32) Place { return Place(generation%generations)<<32 | Place(row) }

// Generation returns the first of PlaceOf's arguments.
func (p Place) Generation() int32 { return int32(p >> 32) }

// Row returns the second.
func (p Place) Row() int32 { return int32(p % rowNumbers) }

// Plus returns the place so many rows later.
func (p Place) Plus(rows int64) Place {
	return PlaceOf(p.Generation(), int32((int64(p.Row())+rows)%rowNumbers))
}

// Before reports whether p comes before q. Since both numbers wrap around, it takes the shorter way round.
func (p Place) Before(q Place) bool {
	if p.Generation() != q.Generation() {
		return uint32(q.Generation()-p.Generation())%generations < generations/2
	}
	return p != q && (q-p)%rowNumbers < rowNumbers/2
}

// Ahead reports whether a write that starts at p cannot have landed in a stream that ends at end.
// Only the next generation is surely new: after thousands, an old one and a new one look alike.
func (p Place) Ahead(end Place) bool {
	if p.Generation() != end.Generation() {
		return p.Generation() == (end.Generation()+1)%generations
	}
	return !p.Before(end)
}

// Follows reports whether a write that starts at p may come right after one that ended at end.
func (p Place) Follows(end Place) bool {
	return p == end || p.Row() == 0 && p.Generation() != end.Generation() && p.Ahead(end)
}

func (p Place) String() string {
	return strconv.Itoa(int(p.Generation())) + "." + strconv.Itoa(int(p.Row()))
}

// StreamName returns the name of a stream's write.
func StreamName(stream string, first Place) Name {
	return Name{Kind: ByStream, Key: stream, Sequence: uint64(first)}
}

// Place is for a ByStream name.
func (n Name) Place() Place { return Place(n.Sequence) }

// End returns the name under which the dedup index keeps the end of n's stream.
// It lands with each of the stream's writes, and its newest landing counts.
func (n Name) End() Name { return Name{Kind: ByStream, Key: n.Key, Sequence: math.MaxUint64} }

// IsEnd reports whether n came from End.
func (n Name) IsEnd() bool { return n == n.End() }

// End returns the place after the last record of a stream's write, be that a row or a reject.
func (w *Write) End() Place { return w.Name.Place().Plus(w.Rows + w.Rejects - w.ExtraLines) }

// EndLanding returns what the dedup index keeps under w.Name.End().
func (w *Write) EndLanding(version uint64) Landing {
	return Landing{Version: version, Digest: uint64(w.End())}
}

// End is for a landing that was found under Name.End.
func (l Landing) End() Place { return Place(l.Digest) }
