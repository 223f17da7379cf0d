package table

import (
	"encoding/binary"
	"fmt"
	"path"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// Log is a part of the version log: the store's copy of the versions that no checkpoint has yet. Only a restore reads it.
// Package versionlog says how it is written. The parts overlap, and are in no order.
type Log struct {
	// RestoredIn is the epoch of the last restore before it, or 0. A restore may give a version's number to another.
	RestoredIn Epoch
	// History had made all the entries by the revision Through. Both are zero in a Log that was stored after its stamp.
	History History
	Through int64
	// After is the epoch and the stamp of the last part on which this one relies, if any.
	After   Position
	Entries []LogEntry
}

// LogEntry has either a version's Record or the table's Root at version 0, in its stored form. Under CreatedPrefix it has both.
type LogEntry struct {
	Table             ID
	Record, FirstRoot []byte
}

// FirstRoot returns the root at version 0 of a table that has had no checkpoint. Its tail must be whole.
func (s *Snapshot) FirstRoot() Root {
	first := s.Root.Before(s.Tail)
	root := NewRoot(first.Name, first.Schema)
	root.Annotations, root.Dropped = first.Annotations, first.Dropped
	root.Jumps = first.Jumps
	return root
}

// BeforeStored is Before for one record in its stored form, of which it decodes only the change. If that is damaged, the root is zero.
func (r Root) BeforeStored(record []byte) Root {
	const changeField = 10
	var stored []byte
	for len(record) > 0 {
		field, _, n := protowire.ConsumeField(record)
		if n < 0 {
			return Root{}
		}
		if field == changeField {
			stored = append(stored, record[:n]...)
		}
		record = record[n:]
	}
	change, err := Unmarshal(stored, func(p *pb.Record) (Change, error) { return ChangeFromProto(p.Change) })
	if err != nil {
		return Root{}
	}
	return r.Before([]Record{{Kind: change.Kind, Change: change}})
}

// FirstRootEntry returns FirstRoot as the log has it.
func (s *Snapshot) FirstRootEntry() LogEntry {
	root := s.FirstRoot()
	return LogEntry{Table: s.ID, FirstRoot: Marshal(root.Proto())}
}

// Marshal returns its stored form, which ends in a checksum.
func (l Log) Marshal() []byte {
	p := &pb.VersionLog{RestoredIn: uint64(l.RestoredIn), Entries: make([]*pb.VersionLog_Entry, len(l.Entries))}
	p.History, p.Through, p.After, p.AfterEpoch = l.History.Proto(), l.Through, l.After.Revision, uint64(l.After.Epoch)
	entries := make([]pb.VersionLog_Entry, len(l.Entries))
	for i, e := range l.Entries {
		p.Entries[i] = &entries[i]
		entries[i].Table, entries[i].Record, entries[i].FirstRoot = uint64(e.Table), e.Record, e.FirstRoot
	}
	// The room spares the checksum a copy of it all. Only a string could fail, and it has none.
	b, _ := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(make([]byte, 0, proto.Size(p)+4), p)
	return binary.BigEndian.AppendUint32(b, Checksum(b))
}

// ParseLog is the inverse of Log.Marshal.
func ParseLog(b []byte) (Log, error) {
	end := len(b) - 4
	if end < 0 || binary.BigEndian.Uint32(b[end:]) != Checksum(b[:end]) {
		return Log{}, fmt.Errorf("%w: a part of the version log does not match its checksum", ErrMalformed)
	}
	return Unmarshal(b[:end], func(p *pb.VersionLog) (Log, error) {
		l := Log{RestoredIn: Epoch(p.RestoredIn), History: HistoryFromProto(p.History), Through: p.Through, After: Position{Epoch(p.AfterEpoch), p.After}}
		for _, e := range p.Entries {
			record, _, _ := Unseal(nil, e.Record) // A node that has slept through the rise to FormatSeals logs records as it finds them.
			l.Entries = append(l.Entries, LogEntry{ID(e.Table), record, e.FirstRoot})
		}
		return l, nil
	})
}

// WithLog returns the key, still without its stamp, of a pack that has a Log from an offset to its end.
func WithLog(key string, offset int) string { return key + "_" + strconv.FormatInt(int64(offset), 16) }

const gapsSuffix = "_gaps"

// WithGaps returns the key, still without its stamp, of a pack whose stamp may leave some tables' versions out of the log.
func WithGaps(key string) string { return key + gapsSuffix }

// HasGaps reports whether a stamped pack's key is from WithGaps.
func HasGaps(key string) bool { return strings.Contains(key, gapsSuffix+".") }

const unloggedSuffix = "_unlogged"

// WithoutLog returns the key, still without its stamp, of an empty pack that stands in for one whose Log the store had no room for.
func WithoutLog(key string) string { return key + unloggedSuffix }

// LacksLog reports whether a stamped pack's key is from WithoutLog.
func LacksLog(key string) bool { return strings.Contains(key, unloggedSuffix+".") }

// LogOffset returns where a pack's Log starts, if it has one.
func LogOffset(key string) (offset int64, ok bool) {
	key, _, _ = strings.Cut(key, ".")
	_, digits, _ := strings.Cut(key, "_")
	offset, err := strconv.ParseInt(strings.TrimSuffix(digits, gapsSuffix), 16, 64)
	return offset, err == nil && offset >= 0
}

const collectedSuffix = "-collected"

// CollectedKey names an empty pack which says that garbage collection has begun to delete the packs that are closed at an epoch.
// A later collection deletes it with the other packs of its own epoch.
func CollectedKey(e Epoch) string { return StampPrefix + Position{Epoch: e}.String() + collectedSuffix }

// IsCollectedKey reports whether a key is from CollectedKey.
func IsCollectedKey(key string) bool { return strings.HasSuffix(key, collectedSuffix) }

// tailFolder holds the Logs of a tail that has outlived the packs in which it was logged.
const tailFolder = "tails"

// NewTailKey names one of those, which ends with a version. It is garbage once a checkpoint has that version.
func NewTailKey(id ID, e Epoch, version uint64) string {
	return NewObjectKey(id, tailFolder, e, strconv.FormatUint(version, 10))
}

// TailVersion returns the version in a key from NewTailKey.
func TailVersion(key string) (version uint64, ok bool) { return versionIn(tailFolder, key) }

// TailSpareKey names an empty object that is stored after a key from NewTailKey, and is garbage when that is.
// It shows a restore that the store has lost the only copy of some versions. A replay that has to withhold a table leaves one too, without a tail.
func TailSpareKey(tail string) string { return SpareKey(tail) + path.Ext(tail) }

// TailSpareVersion returns the version in a key from TailSpareKey.
func TailSpareVersion(key string) (version uint64, ok bool) { return versionIn(spareFolder, key) }
