package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// A run is a segment of the dedup index. It has, in this order:
//
//   - buckets of names in the order of their hashes, so that a lookup knows which one to fetch;
//   - the blocks of a Bloom filter of those names;
//   - for Producers, blocks of spans, which say exactly which producers' names have landed, and which streams exist;
//   - an index, with each bucket's length and each block's first span.
//
// The filter and the spans are its summaries. Where their blocks lie follows from the manifest alone.
const namesPerBucket = 256

// A final run may take over the spans of the one before it. Runs that build on each other in this way are a chain.
// The last one's spans cover the whole chain, which for steady producers is all of the table's life.
const chainSpans = 1 << 19

// maxChainSpans bounds the spans of a chained run with so many names, and so the cost of its compaction.
func maxChainSpans(names int) int { return max(chainSpans, names) }

func seriesOf(n table.Name) Series {
	if n.Kind.Expires() {
		return Keys
	}
	return Producers
}

type entry struct {
	hash hash
	table.Landing
}

func entryOf(r *table.Record, w *table.Write) entry {
	return entry{hashOf(w.Name), table.Landing{Version: r.Version, Digest: w.Digest, Attempt: w.Attempt}}
}

// streamEnds collects where each stream ends, from writes in the order of their landing.
type streamEnds map[table.Name]table.Landing

func (s streamEnds) add(r *table.Record, w *table.Write) {
	if w.Name.Kind == table.ByStream {
		s[w.Name.End()] = w.EndLanding(r.Version)
	}
}

func (s streamEnds) appendTo(entries []entry) []entry {
	for name, landing := range s {
		entries = append(entries, entry{hashOf(name), landing})
	}
	return entries
}

const entrySize = 48

func (e *entry) encode(out *[]byte) {
	*out = appendWords(*out, e.hash.hi, e.hash.lo, e.Version, e.Digest, uint64(e.Attempt.Origin), e.Attempt.Serial)
}

// decodeBucket appends a bucket's entries to into.
func decodeBucket(into []entry, block []byte) ([]entry, error) {
	if len(block)%entrySize != 0 {
		return nil, table.ErrMalformed
	}
	for e := range slices.Chunk(block, entrySize) {
		attempt := table.Attempt{Origin: table.Incarnation(word(e, 4)), Serial: word(e, 5)}
		into = append(into, entry{hash{word(e, 0), word(e, 1)}, table.Landing{Version: word(e, 2), Digest: word(e, 3), Attempt: attempt}})
	}
	return into, nil
}

// bloomBytes and spanBytes are the stored sizes of a run's summaries.
func (p *Segment) bloomBytes() int64 {
	blocks, size := p.bloomShape()
	return blocks * (size + checksumSize)
}

func (p *Segment) spanBytes() int64 {
	return p.Spans*spanSize + ceilDiv(p.Spans, spansPerBlock)*checksumSize
}

// bucketBytes is the size of all of a run's buckets.
func (p *Segment) bucketBytes() int64 { return p.Size - p.IndexSize - p.spanBytes() - p.bloomBytes() }

// entries appends the names in the buckets from … to-1 to into. A to of -1 means all the rest.
func (r *run) entries(ctx context.Context, into []entry, from, to int) ([]entry, error) {
	index, err := r.loadIndex(ctx)
	if err != nil {
		return nil, err
	}
	if to < 0 {
		to = len(index.Lengths)
	}
	blocks, err := r.read(ctx, index.Checksums, from, r.Offset+sum(index.Lengths[:from]), index.Lengths[from:to]...)
	for i := 0; i < len(blocks) && err == nil; i++ {
		into, err = decodeBucket(into, blocks[i])
	}
	return into, r.failed(err)
}

type bucket []entry

func (b bucket) weight() int { return cap(b)*entrySize + 256 }

// find looks for one name in its bucket.
func (r *run) find(ctx context.Context, h hash) (table.Landing, bool, error) {
	i := scale(h.hi, int(bucketsFor(r.Count)))
	entries, err := r.archive.buckets.load(ctx, fmt.Sprint(r.Object, " ", r.Offset, " ", i), func(ctx context.Context) (bucket, error) {
		return r.entries(ctx, nil, i, i+1)
	})
	if err != nil {
		return table.Landing{}, false, err
	}
	for _, e := range entries {
		if e.hash == h {
			return e.Landing, true, nil
		}
	}
	return table.Landing{}, false, nil
}

func bucketsFor(names int64) int64 { return 1 + names/namesPerBucket }

// allSpans appends the run's spans to into. It passes the cache by.
func (r *run) allSpans(ctx context.Context, into []span) ([]span, error) {
	if r.Spans == 0 {
		return into, nil
	}
	blocks, err := r.readSpans(ctx, 0, len(r.spans))
	into = slices.Grow(into, len(blocks)*int(min(r.Spans, spansPerBlock)))
	for _, block := range blocks {
		for i := range spans(block).len() {
			into = append(into, spans(block).at(i))
		}
	}
	return into, r.failed(err)
}

// runSize is at least the size of a run with so many names and spans.
func runSize(names, spans int64) int {
	p := Segment{Count: names, Spans: spans, ThirdLine: true}
	return int(names*entrySize + p.bloomBytes() + p.spanBytes() + 12*bucketsFor(names) + spans/spansPerBlock*(spanSize+checksumSize) + 128)
}

// writeRun makes out, which must be empty, a run. joined is empty for Keys.
func writeRun(out *[]byte, p *Segment, entries []entry, joined []span) {
	*out = slices.Grow(*out, runSize(int64(len(entries)), int64(len(joined))))
	appendSorted(out, entries)
	completeRun(out, p, joined)
}

// appendSorted appends entries to out in the order of their hashes. Of a stream's ends, which are the entries with no attempt, it takes only the newest.
func appendSorted(out *[]byte, entries []entry) {
	order := sortedOrder(entries, func(e *entry) uint64 { return e.hash.hi }, func(a, b *entry) int {
		return cmp.Or(a.hash.compare(b.hash), cmp.Compare(b.Version, a.Version))
	})
	var last *entry
	for _, i := range order {
		e := &entries[i]
		if bothEnds := last != nil && last.Attempt == (table.Attempt{}) && e.Attempt == last.Attempt; !bothEnds || e.hash != last.hash {
			e.encode(out)
			last = e
		}
	}
}

// cutIntoBuckets takes sorted entries that are followed by room for their buckets' checksums. It moves each bucket to its place, and returns their lengths.
func cutIntoBuckets(b []byte, names int) []int64 {
	lengths := make([]int64, bucketsFor(int64(names)))
	for i := range slices.Backward(lengths) {
		end := names * entrySize
		names = sort.Search(names, func(n int) bool { return scale(word(b[n*entrySize:], 0), len(lengths)) >= i })
		start := names*entrySize + i*checksumSize
		bucket := b[:start+copy(b[start:], b[names*entrySize:end])]
		seal(&bucket, start)
		lengths[i] = int64(len(bucket) - start)
	}
	return lengths
}

// completeRun makes a run of out, which has nothing but what appendSorted has put there.
func completeRun(out *[]byte, p *Segment, joined []span) {
	sorted := len(*out)
	p.Count, p.Spans = int64(sorted/entrySize), int64(len(joined))
	*out = append(*out, make([]byte, bucketsFor(p.Count)*checksumSize)...)
	filter := len(*out)
	writeBloom(out, p, (*out)[:sorted])
	lengths := cutIntoBuckets((*out)[:filter], int(p.Count))
	start := len(*out)
	index := &pb.SegmentIndex{Lengths: lengths, Fences: writeSpans(out, joined)}
	for block := range slices.Chunk((*out)[start:], summaryBlockBytes+checksumSize) {
		index.SpanChecksums = append(index.SpanChecksums, lastChecksum(block))
	}
	p.finish(out, index)
	if p.bloomBytes() <= maxInline {
		p.Filter = slices.Clone((*out)[filter : start-checksumSize])
		return
	}
	_, size := p.bloomShape()
	signature := p.signature()
	for block := range slices.Chunk((*out)[filter:start], int(size)+checksumSize) {
		bloom(block[:size]).add(signature)
		binary.BigEndian.PutUint32(block[size:], table.Checksum(block[:size]))
	}
}

// signature returns the probes of a name that is in every block of p's filter, and that no write has. By it a block shows
// whose it is, without a request for the index. It is nil if the manifest has the filter, or an earlier release wrote it.
func (p *Segment) signature() []probe {
	checksum, known := p.indexChecksum()
	if !known || p.Filter != nil {
		return nil
	}
	return new(probesOf(hashOf(table.Name{Sequence: uint64(checksum)}))).in(p)
}
