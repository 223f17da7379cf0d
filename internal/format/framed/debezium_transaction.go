package framed

import (
	"encoding/json"
	"hash/maphash"
	"maps"

	"github.com/turntable-db/turntable/internal/table"
)

// With a deferrable primary key, two of Postgres's rows can share a key inside a transaction, as in UPDATE t SET id = id + 1.
// A delete of one of them would remove the other here. It shows by its "before", which is not the row that the transaction last gave that key.

// Transaction has the rows that a stream's last transaction has written. Its zero value has none.
type Transaction struct {
	id   string
	rows map[uint64]rowDigest // by the digests of their keys
}

// rowDigest has that of the names too, since a transaction may add or drop columns.
type rowDigest struct{ names, values uint64 }

var seed = maphash.MakeSeed()

// maxCarried bounds the rows that one batch takes over from those before it.
const maxCarried = 4096

var errSharedKey = table.Invalidf(`an event's "before" is not the row that its transaction last gave that key: `+
	"make the source's primary key NOT DEFERRABLE, %s", sendWholeRows)

// Size is about how many bytes it takes. It is 0 if it has no rows.
func (t *Transaction) Size() int64 { return 48 * int64(len(t.rows)) }

// carried returns a copy for the next batch.
func (t *Transaction) carried() Transaction {
	if len(t.rows) > maxCarried {
		return Transaction{}
	}
	return Transaction{t.id, maps.Clone(t.rows)}
}

// follow takes the next event, and its row as it has been spelt.
func (t *Transaction) follow(sent *envelope, isKey func(string) bool, row members) error {
	if !sent.isFromPostgres() || sent.op == opRead || !sent.source.has(sourceTransaction) {
		return nil
	}
	if id := sent.source[sourceTransaction]; string(id) != t.id || sent.op == opTruncate {
		*t = Transaction{id: string(id), rows: map[uint64]rowDigest{}}
	}
	key := maps.Clone(row)
	maps.DeleteFunc(key, func(name string, _ json.RawMessage) bool { return !isKey(name) })
	at := maphash.Bytes(seed, key.text())
	if last, written := t.rows[at]; written && sent.before != nil {
		if before := sent.before.digest(); before.names == last.names && before.values != last.values {
			return errSharedKey
		}
	}
	if delete(t.rows, at); sent.after != nil {
		t.rows[at] = sent.after.digest()
	}
	return nil
}

func (r sentRow) digest() (d rowDigest) {
	for name, value := range r { // Sums don't depend on the order.
		ofName := maphash.String(seed, name)
		d.names, d.values = d.names+ofName, d.values+(ofName|1)*maphash.Bytes(seed, value.asJSON().json)
	}
	return d
}
