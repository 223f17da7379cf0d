package consume

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// workWait is how much longer than it has asked a fetch waits, rather than get nothing, for work that it has started.
	workWait = catalogWait + 500*time.Millisecond
	// Unsent answers share half as much memory as the chunks have. Each gets a quarter of what is left of that, and leastAnswer at least.
	leastAnswer = 256 << 10
)

// ErrOutOfRange means that an offset is beyond all that the table has given out, or that the next records from it on have expired.
var ErrOutOfRange = errors.New("the offset is before the start of the partition, or after the end of the table")

// Fetch is one request. An answer has one batch at least, however large that is.
type Fetch struct {
	Token              string
	Tables             []*Table
	MinBytes, MaxBytes int
	Wait               time.Duration
	// OnlyRecords is for a client that can get no control batch. Its position then stays short of the end after a reject or a deleted row.
	OnlyRecords bool
	// ByOffset is for a client that orders a key's changes by their offsets, whatever their partitions. See ErrMixed.
	ByOffset bool
	// Unserved is zero unless the connection's last fetches have given up waiting for their records. It is then when the first of those came.
	// They count as one long fetch, or a stream of deletes could outdate each slow chunk before it is served. Logs.Fetch sets it for the next.
	Unserved time.Time

	held int // of Logs.sending
}

// AnswerBytes is about the size of the answer. f may be nil.
func (f *Fetch) AnswerBytes() (n int) {
	const perPartition = 64
	if f == nil {
		return 0
	}
	for _, t := range f.Tables {
		n += len(t.Name) + perPartition*len(t.Partitions)
	}
	return n + f.held
}

// Table is the part of a Fetch that is about one table.
type Table struct {
	Name       string // canonical
	Partitions []*Partition
	// MayBeMissing has a table that is still to be made count as empty.
	MayBeMissing bool
	// Arrived is the offset at which the table ended when the consumer's topic came to it from another, or 0.
	Arrived int64
	// Generation is the one that has answered, if any has.
	Generation scan.Generation

	log *log
}

// Partition is a question about one partition, and its answer.
type Partition struct {
	Number   int32
	Offset   int64 // one below 0 lies in a gap before the first record
	MaxBytes int
	Answer
}

// Unknown stands for an offset in an Answer.
const Unknown = math.MinInt64

// Answer is the records from an offset on, and the offsets at which the partition starts and ends.
type Answer struct {
	Batches    []Batch
	Bytes      int // of those
	Start, End int64
	Err        error
}

// attempt is one look at what the logs have for a fetch.
type attempt struct {
	*Fetch
	came, asked time.Time // asked is earlier if Fetch.Unserved was set
	overdue     bool
	bytes, room int
	// failed: a partition has an error. working: one waits for more than new writes. full: a batch had no room.
	failed, working, full bool
}

// Fetch fills in the answers, and may reorder each table's partitions. It waits for no table if another has enough.
// Each answer comes from a view that is newer than the call, so it has every write and delete that was acknowledged before.
// Sent must follow. It returns by how much the first batch is too large, which the caller must bound.
func (all *Logs) Fetch(ctx context.Context, f *Fetch) (excess int) {
	came, woken := time.Now(), make(chan struct{}, 1)
	defer all.enter(f, woken)()
	timer := time.NewTimer(f.Wait)
	defer timer.Stop()
	asked := cmp.Or(f.Unserved, came)
	f.Unserved = time.Time{}
	for overdue := f.Wait <= 0; ; {
		a := attempt{Fetch: f, came: came, asked: asked, overdue: overdue}
		if overdue {
			timer.Reset(time.Until(came.Add(f.Wait + workWait)))
		}
		all.try(&a)
		excess = max(a.bytes-a.room, 0)
		if enough := a.full || a.bytes >= max(f.MinBytes, 1); enough || a.failed || overdue && (a.bytes > 0 || !a.working) {
			return excess
		}
		select {
		case <-woken:
		case <-ctx.Done():
			return excess
		case <-timer.C:
			if overdue {
				f.Unserved = asked
				return excess
			}
			overdue = true
		}
	}
}

// Sent says that the copies of an answer have been freed.
func (all *Logs) Sent(f *Fetch) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.hold(f, 0)
}

func (all *Logs) hold(f *Fetch, bytes int) { all.sending, f.held = all.sending+bytes-f.held, bytes }

func (all *Logs) enter(f *Fetch, woken chan struct{}) (leave func()) {
	for _, t := range f.Tables {
		// The one that is furthest behind goes first. So its chunk serves the others, and it is not the one that MaxBytes leaves out.
		slices.SortFunc(t.Partitions, func(a, b *Partition) int { return cmp.Compare(a.Offset, b.Offset) })
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range f.Tables {
		t.log = all.logLocked(t.Name)
		for _, p := range t.Partitions {
			t.log.waiting[woken] |= 1 << p.Number
		}
	}
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		for _, t := range f.Tables {
			delete(t.log.waiting, woken)
		}
	}
}

func (all *Logs) try(a *attempt) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.hold(a.Fetch, 0)
	defer func() { all.hold(a.Fetch, a.bytes) }()
	a.room = min(max(a.MaxBytes, 0), max((int(all.config.Bytes)/2-all.sending)/4, leastAnswer))
	now, first := time.Now(), rand.Int32()
	for i := range a.Tables {
		t := a.Tables[(int(first)+i)%len(a.Tables)] // so that none is always last
		l := t.log
		l.dropFaded()
		for _, p := range t.Partitions {
			p.Answer, l.asked[p.Number] = Answer{Batches: p.Batches[:0], Start: Unknown, End: Unknown}, now
		}
		for _, p := range t.Partitions {
			switch {
			case t.MayBeMissing && errors.Is(l.err, table.ErrNotFound) && l.failed.After(a.came):
				p.End = p.Offset
			case l.err != nil && l.failed.After(a.came):
				p.Err = l.err
			case l.err != nil || l.checked.Before(a.came):
				a.working = true
				l.check(a, p)
			default:
				t.Generation, p.Err = scan.GenerationOf(&l.view.Snapshot), l.answer(a, p, t.Arrived)
			}
			a.failed = a.failed || p.Err != nil
		}
	}
}

// check has the view brought up to date for a fetch. The watch does that for all tables in one call, and sooner if records are waiting.
func (l *log) check(a *attempt, p *Partition) {
	if l.err != nil || a.overdue || a.came.Sub(l.checked) > lookAgainAfter {
		l.update(l.refresh)
		return
	}
	if l.awaited = true; !l.watched && !l.updating {
		l.relist()
	}
	if p.Offset < l.view.end(p.Number) {
		l.checks.askAfter(hurriedCheck)
	} else {
		l.checks.askAfter(PollEvery)
	}
}

// answer never waits.
func (l *log) answer(a *attempt, p *Partition, arrived int64) error {
	v, jumps, client := l.view, l.view.Root.Jumps, limit.Client{Token: a.Token, Table: l.name}
	if v.placements.mixed() && !a.ByOffset {
		return ErrMixed
	} else if p.Offset > v.EndOffset() {
		return ErrOutOfRange
	}
	// librdkafka knows that it is at the end only if the two are equal.
	p.End = max(v.end(p.Number), p.Offset)
	position, more := v.next(p.Number, jumps.Position(max(p.Offset, 0)))
	if v.expiredBelow == 0 {
		p.Start = 0
	} else if more && position < v.expiredBelow {
		start := l.knownStart(client, 0)
		if start.made.IsZero() || start.err != nil {
			a.working = true
			return start.err
		}
		p.Start = start.offset(jumps, p.Number, arrived)
		if fromFormerTable := p.Start == 0 && p.Offset <= jumps.Offset(0); position < start.positions[p.Number] && !fromFormerTable {
			return ErrOutOfRange
		}
		position, more = v.next(p.Number, max(position, start.positions[p.Number], start.skipTo))
	}
	if more {
		return l.answerFrom(a, p, position)
	}
	a.passOn(p, p.End)
	return nil
}

// answerFrom takes a position below the partition's end. No record lies between that and the offset that was asked for.
func (l *log) answerFrom(a *attempt, p *Partition, from int64) error {
	v, jumps, client := l.view, l.view.Root.Jumps, limit.Client{Token: a.Token, Table: l.name}
	position, more := v.next(p.Number, l.gaps[p.Number].end(from))
	for ; more; position, more = v.next(p.Number, position) {
		c := l.find(p.Number, position, a.asked)
		if c == nil {
			c = l.begin(client, position)
		}
		if c.err != nil && len(p.Batches) == 0 {
			return c.err
		} else if c.err != nil || !c.finished() {
			a.working = true
			break
		}
		if l.use(client, p.Number, c, a.asked); !a.take(p, c.batches[p.Number], jumps.Offset(position)) {
			return nil
		}
		position = c.to
	}
	if len(p.Batches) > 0 || position == from {
		return nil
	}
	if l.gaps[p.Number].note(span{from, position}); !more {
		a.passOn(p, p.End)
	} else if a.overdue {
		a.passOn(p, jumps.Offset(position))
	}
	return nil
}

// passOn takes a consumer that gets no records to an offset below which it has missed none.
func (a *attempt) passOn(p *Partition, offset int64) {
	if a.OnlyRecords && offset == p.End {
		p.End = p.Offset
	} else if !a.OnlyRecords && offset > p.Offset {
		a.take(p, []Batch{gapBefore(offset)}, p.Offset)
	}
}

// take adds the batches that have records from an offset on, and reports whether all of them had room.
func (a *attempt) take(p *Partition, batches []Batch, offset int64) bool {
	for _, b := range batches[sort.Search(len(batches), func(i int) bool { return batches[i].end() > offset }):] {
		// Chunks may overlap, and clients pass over what they have had only in an answer's first batch.
		overlaps := len(p.Batches) > 0 && b.first() < offset
		if fits := len(b) <= min(p.MaxBytes-p.Bytes, a.room-a.bytes); overlaps || !fits && a.bytes > 0 {
			a.full = true
			return false
		}
		p.Batches, p.Bytes, a.bytes = append(p.Batches, b), p.Bytes+len(b), a.bytes+len(b)
	}
	return true
}
