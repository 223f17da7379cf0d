package table

import (
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"strconv"
)

// NameKind tells who named a write. Names of different kinds never collide.
type NameKind uint8

// The kinds of name.
const (
	// ByKey is a client's Idempotency-Key, remembered for NameEpochs.
	ByKey NameKind = iota + 1
	// ByProducer is a producer and a sequence number, remembered for ever.
	ByProducer
	// ByNode is made up by the node for a write that came without a name.
	ByNode
)

// Name identifies a write within its table, across all tries of it.
type Name struct {
	Kind     NameKind
	Key      string // the key, or the producer
	Sequence uint64 // ByProducer only
}

// String returns the key that the history shows.
func (n Name) String() string {
	if n.Kind == ByProducer {
		return n.Key + "/" + strconv.FormatUint(n.Sequence, 10)
	}
	return n.Key
}

// Try identifies one attempt at a write: the node that took it, and a serial number there.
type Try struct {
	Uploader Incarnation
	Serial   uint64
}

// File is one write's rows: a whole Parquet file, somewhere inside an object in the store.
type File struct {
	Object         string
	Offset, Length int64
	Checksum       uint32 // Checksum of the file's bytes
	// Filter is a small summary of the file's values, by which a read can skip it
	// unfetched. Empty means "may hold anything".
	Filter []byte
}

// Write is one client request as a version records it.
type Write struct {
	Name   Name
	Digest uint64 // Digest of the request's body
	Try    Try
	Rows   int64
	File   File
}

// Landing is what must be remembered of a write to answer a repeat of it.
type Landing struct {
	Version uint64
	Digest  uint64
	Try     Try
}

// Receipt is the answer to a write that is durable.
type Receipt struct {
	Version   uint64
	Duplicate bool
}

// OlderNames knows the names of the writes in a table's archived versions. A value
// never changes; a newer checkpoint brings a new one.
type OlderNames interface {
	// MayHold is false only if no archived write has this name. It does no I/O.
	MayHold(Name) bool
}

// Digest tells one request body from another.
func Digest(body []byte) uint64 {
	sum := sha256.Sum256(body)
	return binary.BigEndian.Uint64(sum[:])
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C by which reads notice damaged bytes.
func Checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// Name returns the name for a write that came without one, which no other can have.
func (t Try) Name() Name {
	return Name{Kind: ByNode, Key: "auto-" + strconv.FormatUint(uint64(t.Uploader), 10) + "-" + strconv.FormatUint(t.Serial, 10)}
}
