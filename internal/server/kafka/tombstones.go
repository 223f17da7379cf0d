package kafka

import (
	"context"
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
	for some := range slices.Chunk(slices.Collect(maps.Keys(keys)), rows.MaxListed) {
		if err := p.checkStoredKeys(root.Name, columns, some, keys); errors.Is(err, framed.ErrTombstone) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %v", errKeysUnread, err) //nolint:errorlint // no record is at fault
		}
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

// checkStoredKeys reads the table's key and the Kafka key, which are the columns, of the rows that came with some Kafka keys.
func (p *parsing) checkStoredKeys(name string, columns table.Schema, some []string, keys keyMeanings) error {
	var sought [][]byte
	for _, key := range some {
		sought = append(sought, []byte(key))
	}
	list, _ := json.Marshal(sought) // Bytes can't fail.
	q := scan.Query{Where: []string{table.KafkaSchema[table.KafkaKey].Name + ".in." + string(list)}, Limit: -1}
	for _, c := range columns {
		q.Columns = append(q.Columns, c.Name)
	}
	result, err := p.Reader.Open(p.on(name), name, q)
	if err != nil {
		return err
	}
	for b, err := range result.Batches(p.on(name)) {
		if err != nil {
			return err
		} else if err := keys.add(b, len(columns)-1); err != nil {
			return err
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
