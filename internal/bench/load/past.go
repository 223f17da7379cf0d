package load

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"
)

// Past is a load that has gone on for a while before a run. An hour of the peak day is too many writes to plan,
// so each follows from its table and its number there. Equal arguments of NewPast give equal writes, on any machine.
type Past struct {
	Shape  Shape
	Age    time.Duration
	Tables []PastTable
	rows   Plan // has no writes, and only spells rows
}

// PastTable is one table's part of a Past. Its writes are evenly spaced, and its depots take turns.
type PastTable struct {
	Rate   float64 // writes a second
	Writes int64
	Depots int64

	past       *Past
	index      int32
	firstDepot int64
	first      uint64  // the number of its first write among all tables'
	phase      float64 // the share of a gap by which that write is late
}

// PastWrite is one write of a Past. Its Due counts from the start of that.
type PastWrite struct {
	Write
	number uint64
}

// NewPast returns the load s, over all shards, as it has gone on for age since start.
func NewPast(s Shape, age time.Duration, start time.Time) (*Past, error) {
	if err := s.Validate(); err != nil {
		return nil, err
	}
	if s.has(Moving) {
		return nil, fmt.Errorf("a load whose hot tables are %s cannot be aged", Moving)
	}
	p := &Past{Shape: s, Age: age, Tables: make([]PastTable, s.Tables)}
	p.rows = Plan{tag: scramble(uint64(start.UnixMicro()), multiplier) % (1 << tagBits), start: start.UnixMicro()}
	p.rows.spellSeconds(age)
	var writes uint64
	below, depots := 0.0, float64(s.DepotCount())
	for i, upTo := range s.CumulativeShares() {
		t := PastTable{Rate: s.Rate * (upTo - below), past: p, index: int32(i), firstDepot: int64(below * depots), first: writes}
		t.phase = float64(scramble(s.Seed<<32+uint64(i)+1, multiplier)>>11) / (1 << 53)
		t.Writes, t.Depots = t.WritesBefore(age), max(int64(upTo*depots)-t.firstDepot, 1)
		p.Tables[i], writes, below = t, writes+uint64(t.Writes), upTo
	}
	return p, nil
}

// Start returns when it began.
func (p *Past) Start() time.Time { return p.rows.Start() }

// WritesBefore returns how many of the table's writes were due before a moment.
func (t *PastTable) WritesBefore(moment time.Duration) int64 {
	return int64(math.Ceil(t.Rate*moment.Seconds() - t.phase))
}

// Due returns when its i-th write was.
func (t *PastTable) Due(i int64) time.Duration {
	return time.Duration((float64(i) + t.phase) / t.Rate * float64(time.Second))
}

// Rows returns how many rows its i-th write has.
func (t *PastTable) Rows(i int64) int32 {
	random := rand.New(rand.NewPCG(scramble(t.first+uint64(i), multiplier), t.past.Shape.Seed))
	switch s := &t.past.Shape; {
	case s.has(Uneven):
		return logNormalRows(unevenMedian, unevenSpread, random)
	case s.PeakDay:
		return logNormalRows(peakMedian, peakSpread, random)
	}
	return leastRows + random.Int32N(mostRows-leastRows+1)
}

// Sender returns the depot of its i-th write, and that write's sequence, which is 0 if it is named by a key.
func (t *PastTable) Sender(i int64) (depot int32, sequence uint32) {
	const prime = 2654435761 // above any number of depots, so that each has one write in every round
	depot = int32(t.firstDepot + i%t.Depots*prime%t.Depots)
	if names := t.past.Shape.Names; names == ByProducer || names == Mixed && depot%2 == 0 {
		sequence = uint32(i/t.Depots + 1)
	}
	return depot, sequence
}

// Write returns its i-th write.
func (t *PastTable) Write(i int64) PastWrite {
	w := PastWrite{Write{Due: t.Due(i), Rows: t.Rows(i), Table: t.index, Rank: t.index}, t.first + uint64(i)}
	w.Depot, w.Sequence = t.Sender(i)
	return w
}

// id is as Plan.id. A past with more writes than a plan can have goes on into the next tags.
func (p *Past) id(w *PastWrite, row int32) uint64 {
	return scramble(p.rows.tag<<(writeBits+rowBits)+w.number<<rowBits+uint64(row), multiplier)
}

// Producer returns the name under which a depot has numbered its writes.
func (p *Past) Producer(depot int32) string {
	return "depot-" + strconv.Itoa(int(depot)) + "-" + strconv.FormatUint(p.rows.tag, 36)
}

// Key returns the Idempotency-Key of a write that has no sequence.
func (p *Past) Key(w *PastWrite) string {
	return strconv.FormatUint(p.id(w, 0), 16) + "-" + strconv.FormatUint(p.id(w, 1), 16)
}

// Parcel returns the id of the parcel in one row.
func (p *Past) Parcel(w *PastWrite, row int32) string { return string(appendParcel(nil, p.id(w, row))) }

// AppendBody appends a write's rows as NDJSON.
func (p *Past) AppendBody(b []byte, w *PastWrite) []byte {
	for row := range w.Rows {
		b = append(p.rows.appendScan(b, p.id(w, row), &w.Write), '\n')
	}
	return b
}

// IsRow reports whether some NDJSON is that one row of a write, and nothing else.
func (p *Past) IsRow(text []byte, w *PastWrite, row int32) bool {
	sent := p.rows.appendScan(nil, p.id(w, row), &w.Write)
	if bytes.Equal(bytes.TrimSuffix(text, []byte("\n")), sent) {
		return true
	}
	_, got, err := normalize(text)
	_, want, _ := normalize(sent)
	return err == nil && got == want
}
