package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// A write is acknowledged once the store alone could give it back, in its version. Lanes make that so after one PUT.
//
// An uploader that has a group's lane puts each table's writes into numbered convoys, and its packs begin with an index of those.
// A version that is its table's next convoy, but for the writes that a replay would skip, is foreseen: a replay of the packs would make it again.
// Any other version is an anchor, which only the version log can bring back. So an answer waits for the stamp of its table's last anchor, and for no later one.
// journal/r5-lanes.md has the rules, and why they are enough.

// Lane is one uploader's right to order the writes of one group. A later lane ends it.
type Lane struct {
	RestoredIn Epoch // that of the last restore, or 0
	Revision   int64 // the catalog's, at which it was opened
}

// Compare orders lanes by age, those of different groups too.
func (l Lane) Compare(m Lane) int {
	return cmp.Or(cmp.Compare(l.RestoredIn, m.RestoredIn), cmp.Compare(l.Revision, m.Revision))
}

// Cursor says how far a table has got in a lane.
type Cursor struct {
	Lane   Lane
	Convoy uint64 // the last that has landed or been passed over, or 0
}

// Compare orders cursors as a table goes through them.
func (c Cursor) Compare(d Cursor) int {
	return cmp.Or(c.Lane.Compare(d.Lane), cmp.Compare(c.Convoy, d.Convoy))
}

// Or returns the later of two cursors.
func (c Cursor) Or(d Cursor) Cursor {
	if c.Compare(d) < 0 {
		return d
	}
	return c
}

// Follows reports whether the convoy c comes after the cursor d, with at most so many void convoys between them.
// Every table enters a new lane at its first convoy.
func (c Cursor) Follows(d Cursor, voids uint64) bool {
	d = d.Or(Cursor{Lane: c.Lane})
	return c.Lane == d.Lane && c.Convoy > d.Convoy && c.Convoy-d.Convoy-1 <= voids
}

// Void says that none of the writes in some of a table's convoys can ever land, as with repeats. Such convoys get no version.
type Void struct {
	Table ID
	Last  Cursor
	Count uint64
}

// Proto returns its stored form, which is nil for the zero Cursor.
func (c Cursor) Proto() *pb.Cursor {
	if c == (Cursor{}) {
		return nil
	}
	return &pb.Cursor{RestoredIn: uint64(c.Lane.RestoredIn), Lane: c.Lane.Revision, Convoy: c.Convoy}
}

// CursorFromProto is the inverse of Cursor.Proto.
func CursorFromProto(p *pb.Cursor) Cursor {
	return Cursor{Lane{Epoch(p.GetRestoredIn()), p.GetLane()}, p.GetConvoy()}
}

// StoredAnchor returns the Anchor of a record in its stored form, without decoding its writes. It is 0 if that is damaged.
func StoredAnchor(record []byte) int64 {
	const anchorField = 13
	for len(record) > 0 {
		field, kind, n := protowire.ConsumeField(record)
		if n < 0 {
			break
		}
		if field == anchorField && kind == protowire.VarintType {
			anchor, _ := protowire.ConsumeVarint(record[protowire.SizeTag(anchorField):])
			return max(int64(anchor), 0)
		}
		record = record[n:]
	}
	return 0
}

// MaxConvoyWrites bounds a convoy, so that it fits into any swap.
const MaxConvoyWrites = 512

// Convoy is some of a table's writes that were uploaded together, in the order in which they are to land.
type Convoy struct {
	Table  ID
	Cursor Cursor // the table's, once it has landed
	Time   int64  // of its version, unless the parent's is later
	// Entries describe its writes, in package commit's form. Their rows lie at Offsets from Start in Object.
	Entries [][]byte
	Offsets []int64
	// Pointer says that it has one entry and no rows: a checkpoint or a large write, whose objects were durable before.
	Pointer bool
	// Voids is how many of the convoys right before it are known to be Void. A replay need not find those.
	Voids uint64
	// Hedging puts a convoy into several packs, so only these differ between its copies.
	Object string
	Start  int64
}

// Proto returns its stored form, which lacks the Object.
func (c *Convoy) Proto() *pb.Convoy {
	return &pb.Convoy{Table: uint64(c.Table), Cursor: c.Cursor.Proto(), Time: c.Time, Entries: c.Entries, Offsets: c.Offsets, Start: c.Start, Pointer: c.Pointer, Voids: c.Voids}
}

// ConvoysFromProto is the inverse of Convoy.Proto, for some convoys of one pack.
func ConvoysFromProto(stored []*pb.Convoy, object string) ([]Convoy, error) {
	convoys := make([]Convoy, len(stored))
	for i, p := range stored {
		if n := len(p.Entries); n == 0 || n > MaxConvoyWrites || n != len(p.Offsets) || min(p.Start, slices.Min(p.Offsets)) < 0 {
			return nil, ErrMalformed
		}
		if err := CheckKnown(p); err != nil {
			return nil, err
		}
		convoys[i] = Convoy{ID(p.Table), CursorFromProto(p.Cursor), p.Time, p.Entries, p.Offsets, p.Pointer, p.Voids, object, p.Start}
	}
	return convoys, nil
}

// A pack's index is indexTag, its own length, a pb.PackIndex and a checksum of all those. No batch or set of row ids begins with the tag.
const indexTag = "\x00convoys"

// IndexHeaderBytes is how much of a pack IndexLength needs.
const IndexHeaderBytes = len(indexTag) + 4

// MarshalIndex returns what a pack with some convoys begins with, or nil if there are none. Their Start counts from the end of that.
func MarshalIndex(convoys []Convoy) []byte {
	encoded := make([][]byte, len(convoys))
	for i := range convoys {
		encoded[i] = convoys[i].Encode()
	}
	return JoinIndex(convoys, encoded)
}

// Encode returns the stored form of the fields before Start. That is nearly all of a convoy, and the same in each of its packs.
func (c *Convoy) Encode() []byte {
	p := c.Proto()
	p.Start, p.Pointer, p.Voids = 0, false, 0
	return Marshal(p)
}

// appendRest appends the fields that Encode leaves out.
func (c *Convoy) appendRest(b []byte) []byte {
	const startField = 6 // The others follow it.
	for i, value := range [...]uint64{uint64(c.Start), protowire.EncodeBool(c.Pointer), c.Voids} {
		if value != 0 {
			b = protowire.AppendVarint(protowire.AppendTag(b, protowire.Number(startField+i), protowire.VarintType), value)
		}
	}
	return b
}

// JoinIndex is MarshalIndex for convoys that have been through Encode. It spares an uploader encoding them for each pack.
func JoinIndex(convoys []Convoy, encoded [][]byte) []byte {
	const convoysField, mostAdded = 1, 32
	if len(convoys) == 0 {
		return nil
	}
	room := IndexHeaderBytes + 4
	for _, e := range encoded {
		room += len(e) + mostAdded
	}
	b := append(make([]byte, 0, room), indexTag...)[:IndexHeaderBytes]
	for i, e := range encoded {
		var buffer [mostAdded]byte
		rest := convoys[i].appendRest(buffer[:0])
		b = protowire.AppendVarint(protowire.AppendTag(b, convoysField, protowire.BytesType), uint64(len(e)+len(rest)))
		b = append(append(b, e...), rest...)
	}
	binary.BigEndian.PutUint32(b[len(indexTag):], uint32(len(b)+4))
	return binary.BigEndian.AppendUint32(b, Checksum(b))
}

// IndexLength returns where the rows start in a pack, given its beginning.
func IndexLength(pack []byte) int64 {
	if len(pack) < IndexHeaderBytes || !bytes.HasPrefix(pack, []byte(indexTag)) {
		return 0
	}
	return int64(binary.BigEndian.Uint32(pack[len(indexTag):]))
}

// ParseIndex returns a pack's convoys, given its key and at least its first IndexLength bytes.
func ParseIndex(key string, pack []byte) ([]Convoy, error) {
	length := IndexLength(pack)
	if length == 0 {
		return nil, checkTag(key, nil)
	}
	end := int(length) - 4
	if end < IndexHeaderBytes || int(length) > len(pack) || binary.BigEndian.Uint32(pack[end:]) != Checksum(pack[:end]) {
		return nil, fmt.Errorf("%w: the index of %s does not match its checksum", ErrMalformed, key)
	}
	convoys, err := Unmarshal(pack[IndexHeaderBytes:end], func(p *pb.PackIndex) ([]Convoy, error) { return ConvoysFromProto(p.Convoys, key) })
	for i := range convoys {
		convoys[i].Start += length
	}
	return convoys, cmp.Or(err, checkTag(key, convoys))
}

// ReplayReach is for how many of the catalog's revisions after the one in its name a pack may give foreseen versions.
// That is a second or two under load, and so bounds the packs that a starting node reads.
func ReplayReach(groups int) int64 { return int64(256 * max(groups, DefaultGroups)) }

// Replayer is the Node of a version that a replay has made.
const Replayer = "replay"
