package settingslog

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Prefix holds the log. An object has changes in their stored form, then their SHA-256, and then the signature.
const Prefix = "settings/"

// Position is a place in the log: the revision of a change, with the epoch of the last restore before it.
type Position struct {
	RestoredIn table.Epoch
	Revision   int64
}

func (p Position) compare(q Position) int {
	return cmp.Or(cmp.Compare(p.RestoredIn, q.RestoredIn), cmp.Compare(p.Revision, q.Revision))
}

// Before reports whether p comes earlier than q.
func (p Position) Before(q Position) bool { return p.compare(q) < 0 }

// name says what an object covers, so that a listing shows whether the log is whole.
type name struct {
	Position
	// after is the revision that a part follows. A snapshot has its own there.
	after  int64
	signer uint32 // see Key.id
}

const nameFormat = Prefix + "%08x-%016x-%x-%08x"

func (n name) String() string {
	return fmt.Sprintf(nameFormat, uint64(n.RestoredIn), n.Revision, n.after, n.signer)
}

// keys returns those of the two copies. A gap in the log costs every earlier token, so one damaged object must not make one.
func (n name) keys() [2]string { return [2]string{n.String() + ".a", n.String() + ".b"} }

func (n name) isSnapshot() bool { return n.after == n.Revision }

// follows reports whether no change can lie between p and the object. A restore goes on from the end of the log that it has found.
func (n name) follows(p Position) bool {
	return n.isSnapshot() || n.after == 0 || n.RestoredIn == p.RestoredIn && n.after <= p.Revision
}

type object struct {
	store.Object
	name
}

// list returns the objects in the order of their positions.
func list(ctx context.Context, s store.Store) (all []object, _ error) {
	for listed, err := range s.List(ctx, Prefix, "") {
		if err != nil {
			return nil, err
		}
		o := object{Object: listed}
		if _, err := fmt.Sscanf(o.Key, nameFormat, &o.RestoredIn, &o.Revision, &o.after, &o.signer); err == nil {
			all = append(all, o)
		}
	}
	return all, nil
}

// Key signs the log.
type Key []byte

// id shows nodes that the secret has changed. It proves nothing.
func (k Key) id() uint32 { return binary.BigEndian.Uint32(hmac.New(sha256.New, k).Sum(nil)) }

const sealSize = 2 * sha256.Size

// seal ends an object. It covers the cluster and the name too, so that no object passes in another's place.
type seal struct{ digest, signature hash.Hash }

func (k Key) seal(cluster string, n name) seal {
	s := seal{sha256.New(), hmac.New(sha256.New, k)}
	fmt.Fprintf(s.signature, "%q%q", cluster, n)
	return s
}

func (s seal) add(changes []byte) { s.digest.Write(changes) }

func (s seal) appendTo(b []byte) []byte {
	digest := s.digest.Sum(nil)
	return append(append(b, digest...), s.sign(digest)...)
}

func (s seal) sign(digest []byte) []byte {
	s.signature.Write(digest)
	return s.signature.Sum(nil)
}
