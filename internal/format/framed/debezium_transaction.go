package framed

import (
	"encoding/json"
	"hash/maphash"
	"maps"

	"github.com/turntable-db/turntable/internal/table"
)

// With a deferrable primary key, two of Postgres's rows can share a key inside a transaction, as in UPDATE t SET id = id + 1.
// That begins with a creation and ends with a delete, which would remove both rows here. It shows by a "before" that is not the created row.
//
// One row's "before" differs too after an ALTER TABLE, and when Debezium has reconnected and repeats events. Neither may stop Connect.

// Transaction has the rows that a stream's last transaction has created. Its zero value has none.
type Transaction struct {
	id        string
	schema    uint64                // the digest of its events'
	rows      map[uint64]createdRow // by the digests of their keys
	deletedAt uint64                // the position of its last delete
}

type createdRow struct {
	rowDigest
	created  creation
	position uint64 // of its last event
	shared   bool   // its key has had another row's event
}

// creation is the event that has given a key its row.
type creation struct {
	at Position
	// isMove says that it is the second half of an update of the key, and no INSERT.
	isMove bool
}

// rowDigest has that of the names too, since events without a schema show a new column only by those.
type rowDigest struct{ names, values uint64 }

var seed = maphash.MakeSeed()

// maxCarried bounds the rows that one batch takes over from those before it.
const maxCarried = 4096

var errSharedKey = table.Invalidf(`an event's "before" is not the row that its transaction last gave that key: `+
	"make the source's primary key NOT DEFERRABLE, %s", sendWholeRows)

// Size is about how many bytes it takes. It is 0 if it has no rows.
func (t *Transaction) Size() int64 { return 88 * int64(len(t.rows)) }

// carried returns a copy for the next batch. Any of the rows will do to notice that many are replaced.
func (t *Transaction) carried() Transaction {
	next := Transaction{t.id, t.schema, maps.Clone(t.rows), t.deletedAt}
	maps.DeleteFunc(next.rows, func(uint64, createdRow) bool { return len(next.rows) > maxCarried })
	return next
}

// follow takes the next event, and its row as it has been spelt. For a delete it returns how the transaction has created that key, if it has.
func (t *Transaction) follow(sent *envelope, isKey func(string) bool, row members) (created creation, _ error) {
	if !sent.isFromPostgres() || sent.op == opRead || !sent.source.has(sourceTransaction) {
		return created, nil
	}
	if id := sent.source[sourceTransaction]; string(id) != t.id || sent.schema != t.schema || sent.op == opTruncate {
		*t = Transaction{string(id), sent.schema, map[uint64]createdRow{}, 0}
	}
	key := maps.Clone(row)
	maps.DeleteFunc(key, func(name string, _ json.RawMessage) bool { return !isKey(name) })
	at := maphash.Bytes(seed, key.text())
	var position uint64
	_ = json.Unmarshal(sent.source[sourcePosition], &position) // Without one, no event counts as a repeat.
	last, isCreated := t.rows[at]
	if delete(t.rows, at); sent.op == opDelete {
		t.deletedAt = position
	}
	if isRepeat := position != 0 && position <= last.position; sent.op == opCreate {
		t.rows[at] = createdRow{rowDigest: sent.after.digest(), created: creation{sent.at, position == t.deletedAt}, position: position}
		return created, nil
	} else if !isCreated || isRepeat {
		return created, nil
	}
	before := sent.before.digest()
	shared := last.shared || before.names == last.names && before.values != last.values
	if sent.op == opUpdate {
		t.rows[at] = createdRow{sent.after.digest(), last.created, position, shared}
	} else if shared {
		return created, errSharedKey
	}
	return last.created, nil
}

func (r sentRow) digest() (d rowDigest) {
	for name, value := range r { // Sums don't depend on the order.
		ofName := maphash.String(seed, name)
		d.names, d.values = d.names+ofName, d.values+(ofName|1)*maphash.Bytes(seed, value.asJSON().json)
	}
	return d
}
