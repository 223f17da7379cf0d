package door

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"sync"
)

// A tls.Conn keeps the buffers of its largest record and of its client's hello for as long as it lives, which is 7 to 40 KiB.
// It has no method to free them, or to say whether they hold unread bytes. So this file reaches its fields by their names.
// If a release of Go changes those, connections only keep their buffers again, and TestARestingConnectionHoldsNoBuffer fails.

// recordRoom takes the largest record, and what a bytes.Buffer wants free for a read.
const recordRoom = 18 << 10

var recordBuffers = sync.Pool{New: func() any { return new([recordRoom]byte) }}

// records is the reading side of a tls.Conn. Only the goroutine that reads from that may use it.
type records struct {
	raw       *bytes.Buffer // as received
	decrypted *bytes.Reader // lies in raw's memory
	handshake *bytes.Buffer
	lent      *[recordRoom]byte
}

// recordsOf returns nil if c lacks one of the fields.
func recordsOf(c *tls.Conn) *records {
	r := &records{raw: fieldOf[bytes.Buffer](c, "rawInput"), decrypted: fieldOf[bytes.Reader](c, "input"), handshake: fieldOf[bytes.Buffer](c, "hand")}
	if r.raw == nil || r.decrypted == nil || r.handshake == nil {
		return nil
	}
	return r
}

func fieldOf[T any](c *tls.Conn, name string) *T {
	field := reflect.ValueOf(c).Elem().FieldByName(name)
	if !field.IsValid() || field.Type() != reflect.TypeFor[T]() {
		return nil
	}
	return (*T)(field.Addr().UnsafePointer())
}

// shed frees the buffers, unless they hold unread bytes.
func (r *records) shed() (empty bool) {
	if r == nil || r.raw.Len()+r.decrypted.Len()+r.handshake.Len() > 0 {
		return false
	}
	*r.raw, *r.decrypted, *r.handshake = bytes.Buffer{}, bytes.Reader{}, bytes.Buffer{}
	if r.lent != nil {
		recordBuffers.Put(r.lent)
		r.lent = nil
	}
	return true
}

// lend gives the connection a buffer if it has none.
func (r *records) lend() {
	if r != nil && r.raw.Cap() == 0 {
		r.lent = recordBuffers.Get().(*[recordRoom]byte)
		*r.raw = *bytes.NewBuffer(r.lent[:0])
	}
}
