package breach

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// Unread says that the table's rows could not be read.
type Unread struct{ Cause error }

func (e Unread) Error() string {
	return "the events could not be compared with the table's rows: " + e.Cause.Error()
}

var (
	lacks, source = table.ChangeSchema[table.ChangeLacks], table.ChangeSchema[table.ChangeSource]
	notes, sentAt = table.KafkaSchema[table.KafkaNanoseconds], table.KafkaSchema[table.KafkaTimestamp]
	hidden        = table.Schema{table.ChangeSchema[table.ChangeDeleted], lacks, source, notes, sentAt}
)

// clockSlack is for a row that an earlier release has stored without its position. It is earlier than any event that commits so long after it was sent.
const clockSlack = time.Hour

// change is a row or a removal.
type change struct {
	values  map[string]json.RawMessage
	key     string // empty if it has none
	removes bool
	lacks   int64
	at      framed.Position
	source  []byte
	version uint64
}

func (c change) truncates() bool { return c.lacks == table.LacksKey }

func parse(object []byte) (values map[string]json.RawMessage, err error) {
	err = json.Unmarshal(object, &values)
	return values, err
}

// appendChanges goes by the rows' JSON, which has one spelling for each value, and which a read's conditions take too.
func (b *Batch) appendChanges(changes []change, from *rows.Batch) (_ []change, err error) {
	key := b.root.Schema.Key()
	for line := range bytes.Lines(from.AppendNDJSON(nil)) {
		var c change
		var noted []byte
		var sent time.Time
		if c.values, err = parse(line); err != nil {
			return nil, err
		}
		for name, to := range map[string]any{
			table.DeletedColumn: &c.removes, lacks.Name: &c.lacks, source.Name: &c.source, table.VersionColumn: &c.version, notes.Name: &noted, sentAt.Name: &sent,
		} {
			_ = json.Unmarshal(c.values[name], to) // One that is absent stays zero.
		}
		if c.at = framed.PositionIn(noted); c.at == (framed.Position{}) && c.source != nil && sent.UnixMilli() > 0 {
			c.at.Millis = uint64(sent.Add(clockSlack).UnixMilli())
		}
		for i := 0; i < len(key) && c.lacks < table.LacksKey; i++ {
			c.key += string(c.values[key[i].Name]) + "\n"
		}
		changes = append(changes, c)
	}
	return changes, nil
}

type reader struct {
	*Batch
	scanner *scan.Scanner
}

// each calls f for the rows that a query finds, and returns the version that it has read.
func (r reader) each(ctx context.Context, q scan.Query, f func(*rows.Batch) error) (uint64, error) {
	for _, c := range slices.Concat(r.columns, hidden) {
		q.Columns = append(q.Columns, c.Name)
	}
	q.Limit, q.Notes, q.Partial, q.WithVersion = cmp.Or(q.Limit, -1), true, true, true
	result, err := r.scanner.Open(ctx, r.root.Name, q)
	if err != nil {
		return 0, Unread{err}
	}
	for batch, err := range result.Batches(ctx) {
		if err == nil {
			err = f(batch)
		}
		if err != nil {
			return 0, Unread{err}
		}
	}
	return result.Version, nil
}

func (r reader) read(ctx context.Context, q scan.Query) (all []change, err error) {
	_, err = r.each(ctx, q, func(b *rows.Batch) (err error) {
		all, err = r.appendChanges(all, b)
		return err
	})
	return all, err
}

// histories returns the row that each of the doubts' keys had before the doubt's transaction began to land, and its changes since.
func (r reader) histories(ctx context.Context, doubts []framed.Doubt) (map[string][]change, error) {
	q, before := scan.Query{Where: r.conditionsFor(doubts)}, map[string]framed.Position{}
	for _, d := range slices.Backward(doubts) {
		before[r.own[d.Row].key] = d.Before
	}
	for range maxSteps {
		found, err := r.read(ctx, q)
		if err != nil {
			return nil, err
		}
		var landed []uint64
		for _, c := range found {
			if at, isDoubted := before[c.key]; isDoubted && c.at.Millis == at.Millis && c.at.LSN >= at.LSN {
				landed = append(landed, c.version)
			}
		}
		if len(landed) > 0 {
			q.Version = new(slices.Min(landed) - 1)
			continue
		} else if q.Version != nil {
			if found, err = r.withChangesAfter(ctx, found, &q); err != nil {
				return nil, err
			}
		}
		byKey := map[string][]change{}
		for _, c := range found {
			byKey[c.key] = append(byKey[c.key], c)
		}
		return byKey, nil
	}
	return nil, nil
}

// withChangesAfter takes the rows that a read of an earlier version has found. It returns none if a truncate has come since.
func (r reader) withChangesAfter(ctx context.Context, found []change, q *scan.Query) ([]change, error) {
	isTruncate := fmt.Sprintf("%s.eq.%d", lacks.Name, table.LacksKey)
	if truncates, err := r.read(ctx, scan.Query{Changes: true, After: *q.Version, Where: []string{isTruncate}, Limit: 1}); err != nil || len(truncates) > 0 {
		return nil, err
	}
	since, err := r.read(ctx, scan.Query{Changes: true, After: *q.Version, Where: q.Where})
	return append(found, since...), err
}

// conditionsFor also picks some other keys, if the key has several columns.
func (r reader) conditionsFor(doubts []framed.Doubt) (where []string) {
	for _, c := range r.root.Schema.Key() {
		var values [][]byte
		for _, d := range doubts {
			values = append(values, r.own[d.Row].values[c.Name])
		}
		slices.SortFunc(values, bytes.Compare)
		where = append(where, fmt.Sprintf("%s.in.[%s]", c.Name, bytes.Join(slices.CompactFunc(values, bytes.Equal), []byte(","))))
	}
	return where
}

// maxBack is how many versions are searched for the table's last event. A few may have come from maintenance since.
const maxBack = 1024

var errOlderSnapshot = table.Invalidf("this snapshot is older than an event that another producer has sent, so two Connects send to the topic: " +
	"stop this one for good, and restart the other")

// checkSnapshot refuses one that would replace newer rows. If its Connect were then stopped, nobody would send those again.
// A Connect that has only been restarted takes its snapshot after all that it has sent before.
func (r reader) checkSnapshot(ctx context.Context) error {
	head, err := r.each(ctx, scan.Query{Changes: true, After: 1<<63 - 1}, nil)
	for back := uint64(1); err == nil && back <= maxBack && back/4 < head; back *= 4 {
		var last []change
		if _, err = r.each(ctx, scan.Query{Changes: true, After: head - min(back, head), Where: []string{source.Name + ".is_not.null"}}, func(b *rows.Batch) (err error) {
			last, err = r.appendChanges(nil, b.Slice(b.Rows-1, b.Rows))
			return err
		}); err != nil || len(last) == 0 {
			continue
		} else if table.Source(last[0].source) != r.source && r.snapshot.Precedes(last[0].at) {
			return errOlderSnapshot
		}
		break
	}
	return err
}
