package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// A backup file is magic, a pb.Backup, and a checksum of both.
const (
	magic = "turntable backup 2\n"
	// oldMagic began the files of the first release, which had no tags.
	oldMagic     = "turntable backup\n"
	checksumSize = 4
)

var errDamaged = errors.New("the backup is damaged or cut off")

// Marshal returns the backup as a file holds it.
func (b *Backup) Marshal() []byte {
	file := append([]byte(magic), table.Marshal(b.proto())...)
	return binary.BigEndian.AppendUint32(file, table.Checksum(file))
}

// Parse reads what Marshal wrote.
func Parse(file []byte) (*Backup, error) {
	end := len(file) - checksumSize
	switch {
	case bytes.HasPrefix(file, []byte(oldMagic)):
		return nil, fmt.Errorf("the backup %w", table.ErrOldFormat)
	case end < len(magic) || !bytes.HasPrefix(file, []byte(magic)):
		return nil, errors.New("this is not a Turntable backup, or it is one of a newer release")
	case binary.BigEndian.Uint32(file[end:]) != table.Checksum(file[:end]):
		return nil, errDamaged
	}
	b, err := table.Unmarshal(file[len(magic):end], fromProto)
	if errors.Is(err, table.ErrOldFormat) {
		return nil, fmt.Errorf("the backup %w", table.ErrOldFormat)
	}
	if err != nil {
		return nil, fmt.Errorf("reading the backup: %w", err)
	}
	return b, nil
}

func (b *Backup) proto() *pb.Backup {
	p := &pb.Backup{Cluster: b.Cluster, Time: b.Time.UnixMicro(), LastTable: uint64(b.LastTable), Format: uint32(b.Format)}
	p.Epoch, p.Revision, p.Quiet = uint64(b.Position.Epoch), b.Position.Revision, b.Quiet
	p.RestoredIn, p.Groups = uint64(b.RestoredIn), uint32(b.Groups)
	p.History, p.LastSwap, p.SettingsRevision = b.History.Proto(), b.LastSwap, b.SettingsRevision
	if b.Packs != nil {
		p.Packs = &pb.Backup_Packs{Digests: slices.Sorted(maps.Keys(b.Packs))}
	}
	for _, key := range b.Traces {
		p.Traces = append(p.Traces, []byte(key))
	}
	for _, id := range b.Unreadable {
		p.Unreadable = append(p.Unreadable, uint64(id))
	}
	for _, t := range b.Tables {
		stored := &pb.Backup_Table{Id: uint64(t.ID), Epoch: uint64(t.Epoch), Root: t.Root.Proto()}
		for i := range t.Tail {
			stored.Tail = append(stored.Tail, t.Tail[i].Proto())
		}
		p.Tables = append(p.Tables, stored)
	}
	for _, key := range slices.Sorted(maps.Keys(b.Settings)) {
		p.Settings = append(p.Settings, &pb.Backup_Setting{Key: []byte(key), Value: b.Settings[key]})
	}
	return p
}

func fromProto(p *pb.Backup) (*Backup, error) {
	b := &Backup{Cluster: p.Cluster, Time: time.UnixMicro(p.Time), LastTable: table.ID(p.LastTable), Settings: map[string][]byte{}}
	if b.Format = table.Format(p.Format); b.Format != 0 {
		if err := b.Format.Check("its cluster"); err != nil {
			return nil, err
		}
	}
	b.Position, b.Quiet = table.Position{Epoch: table.Epoch(p.Epoch), Revision: p.Revision}, p.Quiet
	b.RestoredIn, b.Groups = table.Epoch(p.RestoredIn), int(p.Groups)
	b.History, b.LastSwap, b.SettingsRevision = table.HistoryFromProto(p.History), p.LastSwap, p.SettingsRevision
	if p.Packs != nil {
		b.Packs = map[uint64]bool{}
		for _, digest := range p.Packs.Digests {
			b.Packs[digest] = true
		}
	}
	for _, key := range p.Traces {
		b.Traces = append(b.Traces, string(key))
	}
	for _, id := range p.Unreadable {
		b.Unreadable = append(b.Unreadable, table.ID(id))
	}
	for _, stored := range p.Tables {
		t, err := tableFromProto(stored)
		if err != nil {
			return nil, err
		}
		b.Tables = append(b.Tables, t)
	}
	for _, s := range p.Settings {
		b.Settings[string(s.Key)] = s.Value
	}
	return b, nil
}

// tableFromProto also checks what a restore relies on: that the tail has every version after the manifest's.
func tableFromProto(p *pb.Backup_Table) (t table.Snapshot, err error) {
	t = table.Snapshot{ID: table.ID(p.Id), Epoch: table.Epoch(p.Epoch)}
	if t.Root, err = table.RootFromProto(p.Root); err != nil {
		return t, err
	}
	for i, stored := range p.Tail {
		r, err := table.RecordFromProto(stored)
		if err != nil {
			return t, err
		}
		if r.Version != t.Root.Through+1+uint64(i) {
			return t, fmt.Errorf("%w: table %s has a gap before version %d", table.ErrMalformed, t.Root.Name, r.Version)
		}
		t.Tail, t.Head = append(t.Tail, r), r.Head()
	}
	return t, nil
}
