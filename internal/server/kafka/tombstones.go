package kafka

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// A tombstone's plain key is read as the table's key (framed/tombstone.go). But a producer may key its records by something else, such as
// "parcel:P1" or a customer's number, and the tombstone would then remove no row, or another one. Rows keep their records' keys,
// so this file checks that every row which came with such a key, in the table or in the same batch, is the one that the tombstone removes.
// If no stored row came with it, the row that it would remove and some others must show that keys are used in that way.

// keySample is how many other rows are asked, of the table and of the batch. A producer keys all its records in one way.
const keySample = 100

// Reader is what that takes of *scan.Scanner.
type Reader interface {
	Open(ctx context.Context, name string, q scan.Query) (*scan.Result, error)
}

// parse makes the batch's rows.
func (p *parsing) parse(root *table.Root, route *topics.Route) (rows.File, error) {
	file, plainKeys, err := p.parseRecords(root, route, false)
	if err == nil && len(plainKeys) > 0 {
		err = p.checkPlainKeys(root, &file, plainKeys)
	}
	if p.silent && (errors.Is(err, framed.ErrTombstone) || errors.Is(err, errKeysUnread)) { // With acks=0, what is refused would be lost unseen.
		file, _, err = p.parseRecords(root, route, true)
	}
	return file, err
}

var errKeysUnread = fmt.Errorf("%w: the rows of the batch's tombstones could not be read", table.ErrUnavailable)

func (p *parsing) checkPlainKeys(root *table.Root, file *rows.File, plainKeys [][]byte) error {
	keys := keyMeanings{}
	for _, key := range plainKeys {
		keys[string(key)] = ""
	}
	columns := append(root.Schema.Key(), table.KafkaSchema[table.KafkaKey])
	own, err := rows.Decode(columns, file.Bytes)
	if err != nil {
		return err
	} else if err := keys.add(own, len(columns)-1); err != nil {
		return err
	}
	if !p.awaitEarlier() {
		return fmt.Errorf("%w: the connection's earlier batches have not landed", errKeysUnread)
	}
	if err := p.checkStoredKeys(root, own, keys); err != nil && !errors.Is(err, framed.ErrTombstone) {
		return fmt.Errorf("%w: %v", errKeysUnread, err) //nolint:errorlint // no record is at fault
	} else if err != nil {
		return err
	}
	return nil
}

// awaitEarlier reports whether the batches of the connection's earlier requests have ended in time, since the rows may be in those.
// A request has only one batch for each partition.
func (c *conn) awaitEarlier() bool {
	var earlier []*batch
	c.mu.Lock()
	for _, r := range c.replies {
		earlier = append(earlier, r.batches...)
	}
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(c.ctx, catalogWait)
	defer cancel()
	for _, b := range earlier {
		select {
		case <-b.done:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// checkStoredKeys takes the batch's own rows, with the table's key and then the Kafka key.
func (p *parsing) checkStoredKeys(root *table.Root, own *rows.Batch, keys keyMeanings) error {
	width, unmet := len(own.Schema)-1, maps.Clone(keys)
	var sought []string
	for key := range keys {
		sought = append(sought, base64.StdEncoding.EncodeToString([]byte(key)))
	}
	err := p.readKeysIn(root, own.Schema, width, sought, func(b *rows.Batch) error {
		for i := range b.Rows {
			delete(unmet, string(b.Columns[width].Bytes(i)))
		}
		return keys.add(b, width)
	})
	if err != nil || len(unmet) == 0 || width > 1 {
		return err
	}
	var removed []string
	for i, sent := 0, &own.Columns[width]; i < own.Rows; i++ {
		if _, isUnmet := unmet[string(sent.Bytes(i))]; isUnmet && !sent.IsNull(i) {
			removed = append(removed, string(own.Columns[0].AppendText(nil, i)))
			delete(unmet, string(sent.Bytes(i)))
		}
	}
	check := func(b *rows.Batch) error { return p.checkKeyedAlike(root, b) }
	if err := check(own.Slice(0, min(own.Rows, keySample))); err != nil {
		return err
	} else if err := p.readKeys(root, own.Schema, own.Schema[width].Name+".is_not.null", keySample, check); err != nil {
		return err
	}
	return p.readKeysIn(root, own.Schema, 0, removed, check)
}

// readKeysIn reads the rows that have one of the values in one of the columns.
func (p *parsing) readKeysIn(root *table.Root, columns table.Schema, column int, values []string, each func(*rows.Batch) error) error {
	for some := range slices.Chunk(values, rows.MaxListed) {
		list, _ := json.Marshal(some) // Strings can't fail.
		if err := p.readKeys(root, columns, columns[column].Name+".in."+string(list), -1, each); err != nil {
			return err
		}
	}
	return nil
}

func (p *parsing) readKeys(root *table.Root, columns table.Schema, where string, limit int64, each func(*rows.Batch) error) error {
	q := scan.Query{Where: []string{where}, Limit: limit}.Within(p.where())
	for _, c := range columns {
		q.Columns = append(q.Columns, c.Name)
	}
	result, err := p.Reader.Open(p.on(root.Name), root.Name, q)
	if err != nil {
		return err
	}
	for b, err := range result.Batches(p.on(root.Name)) {
		if err != nil {
			return err
		} else if err := each(b); err != nil {
			return err
		}
	}
	return nil
}

// checkKeyedAlike takes rows with the table's one key column and then the Kafka key. It fails if a tombstone with one's Kafka key would remove another row.
// The error quotes no key, since the token may have no right to read.
func (p *parsing) checkKeyedAlike(root *table.Root, b *rows.Batch) error {
	sent := &b.Columns[1]
	schemas, err := p.Registry.Schemas(p.ctx, func(yield func([]byte) bool) {
		for i := 0; i < b.Rows && yield(sent.Bytes(i)); i++ {
		}
	})
	if err != nil {
		return err
	}
	for i := range b.Rows {
		if len(sent.Bytes(i)) == 0 { // Some producers send an empty key for none.
			continue
		}
		out := rows.NewRecords(root.Schema, rows.WithIntake(root.Intake))
		out.KeepKafka(table.PartitionNumbered(p.partition))
		out.Begin(&rows.KafkaRecord{Key: sent.Bytes(i)})
		file, err := schemas.Read(out, slices.Values([][]byte{nil}))
		if err != nil { // That key names no row.
			continue
		}
		named, err := rows.Decode(root.Schema.Key(), file.Bytes)
		if err != nil {
			return err
		} else if !bytes.Equal(rows.AppendKey(nil, named.Columns, 0), rows.AppendKey(nil, b.Columns[:1], i)) {
			return fmt.Errorf("%w. Some of the table's records were keyed by something other than column %q", framed.ErrTombstone, b.Schema[0].Name)
		}
	}
	return nil
}

// keyMeanings has, for each of some Kafka keys, the table's key of the rows that came with it. That is empty until one has been met.
type keyMeanings map[string]string

// add takes rows that have the so many columns of the table's key, and then the Kafka key.
func (m keyMeanings) add(b *rows.Batch, width int) error {
	for i, sent := 0, &b.Columns[width]; i < b.Rows; i++ {
		known, isSought := m[string(sent.Bytes(i))]
		if !isSought || sent.IsNull(i) {
			continue
		}
		own := string(rows.AppendKey(nil, b.Columns[:width], i))
		if known != "" && known != own {
			return fmt.Errorf("%w. The key %.60q is not the value that its earlier record has in column %q", framed.ErrTombstone, sent.Bytes(i), b.Schema[0].Name)
		}
		m[string(sent.Bytes(i))] = own
	}
	return nil
}
