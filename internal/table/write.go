package table

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"strconv"
	"strings"
)

// NameKind tells who named a write. Names of different kinds never collide.
type NameKind uint8

// The kinds of name.
const (
	// ByKey is a client's Idempotency-Key, remembered for KeyEpochs.
	ByKey NameKind = iota + 1
	// ByProducer is a producer and a sequence number, remembered for ever.
	ByProducer
	// ByNode is made up by the node for a write that came without a name.
	ByNode
	// ByStream is a stream and a place in it, remembered for ever. See stream.go.
	ByStream
	// ByPart follows from the name of the write that it is a part of. See Name.Part.
	ByPart
)

// Expires reports whether the dedup index may forget such a name after KeyEpochs.
func (k NameKind) Expires() bool { return k != ByProducer && k != ByStream }

// Name identifies a write within its table, across all attempts at it.
type Name struct {
	Kind     NameKind
	Key      string // the key, the producer or the stream
	Sequence uint64 // ByProducer, ByStream and ByPart only
}

// String returns the key that the history shows.
func (n Name) String() string {
	key := strings.Replace(n.Key, producerKeySeparator, ":", 1)
	switch n.Kind {
	case ByProducer:
		return key + "/" + strconv.FormatUint(n.Sequence, 10)
	case ByStream:
		return key + "/" + n.Place().String()
	default:
		return key
	}
}

// Part returns the name of the i-th part of n's write.
//
// An outside engine's commit may have more rows than fit in memory, so it brings them in parts. In the
// record, a write with the commit's name and no rows is followed by an ordinary write for each part.
// So whatever reads, archives or indexes writes needs to know nothing of parts.
func (n Name) Part(i int) Name { return Name{Kind: ByPart, Key: n.String(), Sequence: uint64(i)} }

// producerKeySeparator is not printable, so no client can put it into a key or a producer.
const producerKeySeparator = "\x1f"

// ProducerKey returns the name for an Idempotency-Key that is one producer's own.
func ProducerKey(producer, key string) Name {
	return Name{Kind: ByKey, Key: producer + producerKeySeparator + key}
}

// CutProducerKey returns what ProducerKey has made a Key of.
func CutProducerKey(joined string) (producer, key string) {
	producer, key, _ = strings.Cut(joined, producerKeySeparator)
	return producer, key
}

// Attempt identifies one attempt at a write: the node that took it from the client, which is
// called its origin, and a serial number there.
type Attempt struct {
	Origin Incarnation
	Serial uint64
}

// File says where one write's rows are: in a range of a pack, as package rows encodes them.
type File struct {
	Object         string
	Offset, Length int64
	Checksum       uint32 // Checksum of those bytes
}

// Copy tells a table's maintenance of a write that is durable, and will probably land.
type Copy struct {
	Table   ID
	Attempt Attempt
	Rows    []byte // the bytes of its File, which nothing may change
	// PartBytes is the size of its parts, of which there is no copy.
	PartBytes int64
}

// Write is one client request as a version records it.
type Write struct {
	Name    Name
	Digest  uint64 // Digest of the request's body
	Attempt Attempt
	Rows    int64
	Rejects int64 // in the same File, and not among its Rows
	// ExtraLines is how many more rows and rejects a stream's write has than records. It is 0 before FormatHistories.
	ExtraLines int64
	Partition  Partition
	File       File
	// DataSize is the total length of its strings, or zero if that is too small to matter to Weight.
	DataSize int64
	// Truncation, unless it is empty, has the last of each origin among its rows. See Truncation.InWrite.
	Truncation string
	// First is zero unless the write has been sent again, after a restore had lost it.
	First FirstLanding
}

// PartsSize is the most bytes that parts take in a record or a message.
func PartsSize(parts []Write) (n int) {
	const numbers = 80
	for i := range parts {
		n += numbers + len(parts[i].Name.Key) + len(parts[i].File.Object) + len(parts[i].Truncation)
	}
	return n
}

// Landing is what must be remembered of a write to answer a repeat of it.
type Landing struct {
	Version uint64
	Digest  uint64
	Attempt Attempt
}

// Receipt is the answer to a write that is durable.
type Receipt struct {
	Version   uint64
	Duplicate bool
	// End, unless it is 0, is the Placed.EndPosition of a stream's write.
	End int64
}

// OlderNames knows the names of the writes in a table's archived versions. A value
// never changes; a newer checkpoint brings a new one.
type OlderNames interface {
	// MayHold is false only if no archived write has this name. It does no I/O.
	MayHold(Name) bool
}

// Aging is OlderNames that knows how old its keys are.
type Aging interface {
	// ForgottenIn returns the last version whose keys a checkpoint in an epoch would forget, or 0.
	ForgottenIn(Epoch) uint64
	// LapseOf returns the epoch from which new requests find an archived version's keys free, or 0 if that is not settled yet.
	LapseOf(version uint64) Epoch
}

// Sieve is OlderNames that may be too large for MayHold to rule any name out.
type Sieve interface {
	// Overflows reports whether that is so. Many names are then much cheaper to look for together. It does no I/O.
	Overflows() bool
}

// Digest tells one request body from another.
func Digest(body []byte) uint64 {
	sum := sha256.Sum256(body)
	return binary.BigEndian.Uint64(sum[:])
}

// LostDigest takes the place of the Digest of a write that has lost rows, and must not land again. No known body
// has it, so a repeat is refused. Earlier releases gave such a write a random one.
const LostDigest uint64 = 0x9c1f_4e57_b3a8_d260

// DigestOfPieces is the Digest of the pieces put together.
func DigestOfPieces(pieces iter.Seq[[]byte]) uint64 {
	h := sha256.New()
	for piece := range pieces {
		h.Write(piece)
	}
	return binary.BigEndian.Uint64(h.Sum(nil))
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C by which reads notice damaged bytes.
func Checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// Name returns the name for a write that came without one, which no other can have.
func (a Attempt) Name() Name {
	return Name{Kind: ByNode, Key: "auto-" + strconv.FormatUint(uint64(a.Origin), 10) + "-" + strconv.FormatUint(a.Serial, 10)}
}
