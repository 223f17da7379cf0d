package auth

import (
	"crypto/subtle"
	"encoding/binary"
	"encoding/json"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"
	"unique"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// MaxBatch is how many tokens can be made together.
const MaxBatch = 1000

// sameAsName stands in a line for a producer that is called as its token is.
const sameAsName = "\x01"

// batch is a node's copy of tokens that were made together. It keeps their stored form, so it is quick to
// load and has no pointer for each token. Only revoked ever changes.
//
// A token's line has its name, its producer, its tables and the value of its Where, with tabs between. Tables that all share are in their kinds instead.
type batch struct {
	place   string
	stored  *pb.TokenBatch
	starts  []uint32 // of each line, and then the end
	kinds   []grant
	size    int
	revoked [(MaxBatch + 63) / 64]atomic.Uint64
}

// encodeBatch takes tokens in the order of their names, and their secrets.
func encodeBatch(tokens []*Token, secrets []string) []byte {
	stored, kinds := new(pb.TokenBatch), map[string]uint32{}
	ownTables := slices.ContainsFunc(tokens, func(t *Token) bool { return !slices.Equal(t.Tables, tokens[0].Tables) })
	var lines strings.Builder
	for i, t := range tokens {
		kind, producer, tables := *t, t.Producer, ""
		kind.Name, kind.Producer, kind.Where.Value, kind.Expires = "", "", "", time.Time{}
		if ownTables {
			kind.Tables, tables = nil, strings.Join(t.Tables, ",")
		}
		if producer == t.Name {
			producer = sameAsName
		}
		lines.WriteString(strings.TrimRight(t.Name+"\t"+producer+"\t"+tables+"\t"+t.Where.Value, "\t") + "\n")
		value, _ := json.Marshal(record{Token: kind, Makers: t.makers}) // only strings, numbers and the present time
		key := hash(secrets[i])
		addToken(stored, kinds, value, key[addressSize:], t.expiry())
	}
	return finishBatch(stored, lines.String())
}

// addToken adds all but a token's line. kinds has the index of each of stored.Kinds.
func addToken(stored *pb.TokenBatch, kinds map[string]uint32, kind, proof []byte, expires int64) {
	if _, known := kinds[string(kind)]; !known {
		kinds[string(kind)], stored.Kinds = uint32(len(stored.Kinds)), append(stored.Kinds, kind)
	}
	stored.Hashes = append(stored.Hashes, proof...)
	stored.KindOf, stored.Expires = append(stored.KindOf, kinds[string(kind)]), append(stored.Expires, expires)
}

func finishBatch(stored *pb.TokenBatch, lines string) []byte {
	if stored.Lines = lines; len(stored.Kinds) == 1 {
		stored.KindOf = nil
	}
	if slices.Max(stored.Expires) == 0 {
		stored.Expires = nil
	}
	return table.Marshal(stored)
}

func decodeBatch(from catalog.TokenBatch) (*batch, error) {
	stored, err := table.Unmarshal(from.Record, func(p *pb.TokenBatch) (*pb.TokenBatch, error) { return p, nil })
	if err != nil {
		return nil, errDamaged
	}
	n := strings.Count(stored.Lines, "\n")
	noneOrAll := func(have int) bool { return have == 0 || have == n }
	if n == 0 || n > MaxBatch || len(stored.Hashes) != n*proofSize || len(stored.Kinds) == 0 || !noneOrAll(len(stored.KindOf)) || !noneOrAll(len(stored.Expires)) ||
		slices.ContainsFunc(stored.KindOf, func(kind uint32) bool { return int(kind) >= len(stored.Kinds) }) {
		return nil, errDamaged
	}
	if !noneOrAll(len(stored.Indexes)) || !slices.IsSorted(stored.Indexes) {
		return nil, errDamaged
	}
	b := &batch{place: from.Place, stored: stored, starts: make([]uint32, n+1), size: 512 + len(from.Record) + 4*(n+len(stored.KindOf)+len(stored.Indexes))}
	for i := range n {
		b.starts[i+1] = b.starts[i] + uint32(strings.IndexByte(stored.Lines[b.starts[i]:], '\n')) + 1
	}
	for _, value := range stored.Kinds {
		r, err := decode(value)
		if err != nil {
			return nil, err
		}
		b.kinds = append(b.kinds, grantOf(&r.Token))
	}
	stored.Kinds = nil
	return b, nil
}

func (b *batch) len() int { return len(b.starts) - 1 }

func (b *batch) line(i int) string { return b.stored.Lines[b.starts[i] : b.starts[i+1]-1] }

func (b *batch) name(i int) string {
	name, _, _ := strings.Cut(b.line(i), "\t")
	return name
}

func (b *batch) kindOf(i int) uint32 {
	if len(b.stored.KindOf) > 0 {
		return b.stored.KindOf[i]
	}
	return 0
}

func (b *batch) grant(i int) grant {
	g := b.kinds[b.kindOf(i)]
	if len(b.stored.Expires) > 0 {
		g.expires = b.stored.Expires[i]
	}
	name, rest, _ := strings.Cut(b.line(i), "\t")
	producer, rest, _ := strings.Cut(rest, "\t")
	tables, value, _ := strings.Cut(rest, "\t")
	g.names, g.nameSize, g.value = name, uint16(len(name)), value
	if g.producerAt = g.nameSize; producer == sameAsName {
		g.producerAt = 0
	} else if producer != "" {
		g.names, g.producerAt = b.line(i)[:len(name)+1+len(producer)], g.nameSize+1
	}
	if tables != "" {
		own := g.shared.Value()
		own.tables = tables
		g.shared = unique.Make(own)
	}
	return g
}

// key returns the hash that stands for all of the batch.
func (b *batch) key() digest { return digestOf(catalog.HashOfBatch(b.place)) }

func (b *batch) id() batchID {
	id, _ := addressOf(b.key())
	return id
}

func (b *batch) proof(i int) []byte { return b.stored.Hashes[i*proofSize:][:proofSize] }

// index returns what the secret and the hash of the i-th token call it. That is i until the batch has shrunk.
func (b *batch) index(i int) uint32 {
	if len(b.stored.Indexes) > 0 {
		return b.stored.Indexes[i]
	}
	return uint32(i)
}

// find returns which of the tokens has a hash's index.
func (b *batch) find(key digest) (i int, has bool) {
	_, index := addressOf(key)
	if len(b.stored.Indexes) > 0 {
		return slices.BinarySearch(b.stored.Indexes, uint32(index))
	}
	return index, index < b.len()
}

func (b *batch) hash(i int) digest {
	key := b.key()
	binary.BigEndian.PutUint16(key[len(batchID{}):], uint16(b.index(i)))
	copy(key[addressSize:], b.proof(i))
	return key
}

// accepts reports whether key is the hash of a token here that has not been revoked, and of which.
func (b *batch) accepts(key digest) (int, bool) {
	i, has := b.find(key)
	return i, has && b.live(i) && subtle.ConstantTimeCompare(b.proof(i), key[addressSize:]) == 1
}

func (b *batch) live(i int) bool { return b.revoked[i/64].Load()&(1<<(i%64)) == 0 }

func (b *batch) revoke(i int) { b.revoked[i/64].Or(1 << (i % 64)) }

func (b *batch) liveNames() (names []string) {
	for i := range b.len() {
		if b.live(i) {
			names = append(names, b.name(i))
		}
	}
	return names
}

// ended reports whether every token has been revoked or has expired.
func (b *batch) ended(now time.Time) bool { return b.lasting(now) == 0 }

// lasting counts the other tokens.
func (b *batch) lasting(now time.Time) int {
	n := b.len()
	for i := range b.revoked {
		n -= bits.OnesCount64(b.revoked[i].Load())
	}
	for i, expires := range b.stored.Expires {
		if b.live(i) && (grant{expires: expires}).expired(now) {
			n--
		}
	}
	return n
}

// from returns the index of the first token whose name does not sort before this one.
func (b *batch) from(name string) int {
	return sort.Search(b.len(), func(i int) bool { return b.name(i) >= name })
}
