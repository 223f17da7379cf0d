package archive

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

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

// maxChainSpans bounds the spans that a final run takes over from the one before it, and so
// the cost of a compaction. Runs that build on each other in this way are a chain. The last one's
// spans cover the whole chain, which for steady producers is all of the table's life.
const maxChainSpans = 1 << 19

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

// writeRun appends a run to out. It sorts entries. joined is empty for Keys.
func writeRun(out *[]byte, p *Segment, entries []entry, joined []span) {
	slices.SortFunc(entries, func(a, b entry) int {
		if c := a.hash.compare(b.hash); c != 0 {
			return c
		}
		return cmp.Compare(b.Version, a.Version)
	})
	// Of a stream's ends only the newest is kept. They are the entries with no attempt.
	entries = slices.CompactFunc(entries, func(a, b entry) bool {
		return a.hash == b.hash && a.Attempt == table.Attempt{} && b.Attempt == a.Attempt
	})
	p.Count, p.Spans = int64(len(entries)), int64(len(joined))
	lengths := make([]int64, bucketsFor(p.Count))
	*out = slices.Grow(*out, int(p.Count*entrySize+p.bloomBytes()+p.spanBytes())+8*len(lengths)+len(joined)/spansPerBlock*spanSize+64)
	rest := entries
	for i := range lengths {
		start := len(*out)
		for ; len(rest) > 0 && scale(rest[0].hash.hi, len(lengths)) == i; rest = rest[1:] {
			rest[0].encode(out)
		}
		seal(out, start)
		lengths[i] = int64(len(*out) - start)
	}
	filter := len(*out)
	writeBloom(out, p, entries)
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

// compactRuns appends the union of inputs to out. If it is given the final run before them, it
// carries on that one's chain unless the spans would be too many.
func (a *Archive) compactRuns(ctx context.Context, out *[]byte, id table.ID, p *Segment, inputs []Segment, before *Segment) (err error) {
	var count int64
	for i := range inputs {
		count += min(inputs[i].Count, inputs[i].Size)
		p.ThirdLine = p.ThirdLine || inputs[i].ThirdLine // which shows that the cluster's format allows it
	}
	entries := make([]entry, 0, count)
	var landed []span
	for i := range inputs {
		r := a.run(id, &inputs[i])
		if entries, err = r.entries(ctx, entries, 0, -1); err != nil {
			return err
		}
		if landed, err = r.allSpans(ctx, landed); err != nil {
			return err
		}
	}
	if int64(len(entries)) != count {
		return fmt.Errorf("%w: the runs from %s on hold %d names, not %d", ErrDamaged, inputs[0].Object, len(entries), count)
	}
	if landed = joinSpans(landed); before != nil && before.Spans <= maxChainSpans {
		chain, err := a.run(id, before).allSpans(ctx, slices.Clone(landed))
		if err != nil {
			return err
		}
		if chain = joinSpans(chain); len(chain) <= maxChainSpans {
			landed, p.Chained = chain, true
		}
	}
	writeRun(out, p, entries, landed)
	return nil
}
