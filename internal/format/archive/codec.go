package archive

import (
	"cmp"
	"fmt"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// This file converts between a manifest and its stored form in package pb.

// proto returns all of m that its chunk does not list.
func (m *Manifest) proto() *pb.Manifest {
	root, h := m.Root(""), m.Head
	p := &pb.Manifest{
		Format: format, Table: uint64(m.Table), Root: root.Proto(), Added: m.Added, Chunk: m.chunk,
		Head: &pb.Manifest_Head{Version: h.Version, Ticket: h.Ticket.Proto(), Time: h.Time, Rows: h.Rows, NextRow: int64(h.NextRow)},
	}
	p.Head.RejectsReceived, p.Head.RejectsHeld = h.Rejects.Received, h.Rejects.Held
	if m.rejects != nil {
		p.Rejects = m.rejects.proto()
	}
	for _, f := range m.Former {
		p.Former = append(p.Former, &pb.Manifest_Former{Until: f.Until, Column: table.Schema{f.Column}.Proto()[0]})
	}
	p.Removed, p.Trimmed, p.ExpiredEnd = m.Removed.proto(), m.Trimmed, int64(m.expiredEnd)
	p.Ends, p.TrimmedEnds, p.Expired = m.ends.Proto(), m.trimmedEnds.Proto(), m.LastExpiry.Proto()
	p.Lapses = lapsesProto(m.lapses)
	for i := m.chunkedFiles; i < len(m.Files); i++ {
		p.Files = append(p.Files, fileProto(&m.Files[i]))
	}
	addFilters(p, m.Files, m.chunkedFiles)
	for s, list := range seriesOfProto(p) {
		for _, g := range m.Segments[s][m.chunkedSegments[s]:] {
			*list = append(*list, &pb.Segment{
				Object: g.Object, Offset: g.Offset, Size: g.Size, IndexSize: g.IndexSize, Index: g.Index,
				First: g.First, Last: g.Last, Count: g.Count, Epoch: uint64(g.Epoch), Final: g.Final,
				Filter: g.Filter, ThirdLine: g.ThirdLine, Spans: g.Spans, Chained: g.Chained, Ends: g.Ends.Proto(),
			})
		}
	}
	return p
}

func seriesOfProto(p *pb.Manifest) [len(AllSeries)]*[]*pb.Segment {
	return [...]*[]*pb.Segment{History: &p.History, Keys: &p.Keys, Producers: &p.Producers}
}

func manifestFromProto(p *pb.Manifest) (*Manifest, error) {
	if p.Format != format {
		return nil, fmt.Errorf("%w: a manifest has format %d, but this build reads only format %d; upgrade Turntable",
			table.ErrMalformed, p.Format, format)
	}
	if err := table.CheckKnown(p, p.Head); err != nil {
		return nil, err
	}
	root, err := table.RootFromProto(p.Root)
	if err != nil {
		return nil, err
	}
	h := p.Head
	m := &Manifest{
		Table: table.ID(p.Table), Through: root.Through, Name: root.Name, Schema: root.Schema, LastField: root.LastField,
		Head:  table.Head{Version: h.GetVersion(), Time: h.GetTime(), Rows: h.GetRows(), NextRow: table.RowID(h.GetNextRow())},
		Added: p.Added, chunk: p.Chunk,
	}
	m.Head.Rejects = table.RejectCounts{Received: h.GetRejectsReceived(), Held: h.GetRejectsHeld()}
	if p.Rejects != nil {
		if m.rejects, err = manifestFromProto(p.Rejects); err != nil {
			return nil, err
		}
	}
	m.Generation, m.Dropped, m.Intake, m.Annotations = root.Generation, root.Dropped, root.Intake, root.Annotations
	for _, f := range p.Former {
		column, err := table.SchemaFromProto([]*pb.Column{f.GetColumn()})
		if err = cmp.Or(err, table.CheckKnown(f)); err != nil {
			return nil, err
		}
		m.Former = append(m.Former, FormerColumn{f.GetUntil(), column[0]})
	}
	m.Retention, m.Rules, m.Trimmed, m.expiredEnd = root.Retention, root.Rules, p.Trimmed, table.RowID(p.ExpiredEnd)
	m.Jumps, m.ends, m.trimmedEnds = root.Jumps, table.EndsFromProto(p.Ends), table.EndsFromProto(p.TrimmedEnds)
	if m.LastExpiry, err = table.ExpiredFromProto(p.Expired); err != nil {
		return nil, err
	}
	if m.lapses, err = lapsesFromProto(p.Lapses); err != nil {
		return nil, err
	}
	if m.Removed, err = removedFromProto(p.Removed); err != nil {
		return nil, err
	}
	if m.Head.Ticket, err = table.TicketFromProto(h.GetTicket()); err != nil {
		return nil, err
	}
	for _, f := range p.Files {
		if err := checkFile(f); err != nil {
			return nil, err
		}
		m.Files = append(m.Files, fileFromProto(f))
	}
	if err := readFilters(p, m); err != nil {
		return nil, err
	}
	for s, list := range seriesOfProto(p) {
		for _, g := range *list {
			if !within([]int64{g.Offset, g.Size, g.IndexSize, g.Count, g.Spans}, maxSegmentSize) || g.IndexSize > g.Size || g.First > g.Last {
				return nil, table.ErrMalformed
			}
			if err := table.CheckKnown(g); err != nil {
				return nil, err
			}
			m.Segments[s] = append(m.Segments[s], Segment{
				Object: g.Object, Offset: g.Offset, Size: g.Size, IndexSize: g.IndexSize, Index: g.Index,
				First: g.First, Last: g.Last, Count: g.Count, Epoch: table.Epoch(g.Epoch), Final: g.Final,
				Filter: g.Filter, ThirdLine: g.ThirdLine, Spans: g.Spans, Chained: g.Chained, Ends: endsOfSegment(g),
			})
			if Series(s) != History && !m.Segments[s][len(m.Segments[s])-1].isRun() {
				return nil, table.ErrMalformed
			}
		}
	}
	return m, nil
}

func endsOfSegment(g *pb.Segment) *table.Ends {
	if ends := table.EndsFromProto(g.Ends); g.Ends != nil && ends.Through == g.Last {
		return new(ends)
	}
	return nil
}

// isRun reports whether p's sizes fit together as a run's.
func (p *Segment) isRun() bool {
	return p.bucketBytes() > 0 && (len(p.Filter) == 0 || int64(len(p.Filter))+checksumSize == p.bloomBytes() && len(p.Filter) <= maxInline)
}

func fileProto(f *table.DataFile) *pb.DataFile {
	p := &pb.DataFile{
		Object: f.Object, Size: f.Size, Checksum: f.Checksum, Rows: f.Rows, FirstRow: int64(f.FirstRow), First: f.First, Last: f.Last,
		FooterOffset: f.Footer.Offset, FooterLength: f.Footer.Length, FooterChecksum: f.Footer.Checksum,
		Stripes: int32(f.Stripes), StripeSize: f.StripeSize, Holes: f.Holes, SortedBy: f.SortedBy,
	}
	for _, c := range f.Columns {
		p.Columns = append(p.Columns, &pb.DataFile_ColumnStats{Field: int32(c.Field), Nulls: c.Nulls, Lower: c.Lower, Upper: c.Upper})
	}
	if f.Live != nil {
		p.Live = fileProto(f.Live)
	}
	if f.Sorted != nil {
		p.Sorted = fileProto(f.Sorted)
	}
	return p
}

func checkFile(f *pb.DataFile) error {
	if min(f.Size, f.Rows, f.FirstRow, f.FooterOffset, f.FooterLength, int64(f.Stripes), f.StripeSize, f.Holes) < 0 {
		return table.ErrMalformed
	}
	err := table.CheckKnown(f)
	for _, c := range f.Columns {
		err = cmp.Or(err, table.CheckKnown(c))
	}
	if f.Live != nil {
		err = cmp.Or(err, checkFile(f.Live))
	}
	if f.Sorted != nil {
		err = cmp.Or(err, checkFile(f.Sorted))
	}
	return err
}

func fileFromProto(p *pb.DataFile) table.DataFile {
	f := table.DataFile{
		Object: p.Object, Size: p.Size, Checksum: p.Checksum, Rows: p.Rows, FirstRow: table.RowID(p.FirstRow), First: p.First, Last: p.Last,
		Footer:  table.Extent{Offset: p.FooterOffset, Length: p.FooterLength, Checksum: p.FooterChecksum},
		Stripes: int(p.Stripes), StripeSize: p.StripeSize, Holes: p.Holes, SortedBy: p.SortedBy, Columns: make([]table.ColumnStats, len(p.Columns)),
	}
	for i, c := range p.Columns {
		f.Columns[i] = table.ColumnStats{Field: table.FieldID(c.Field), Nulls: c.Nulls, Lower: c.Lower, Upper: c.Upper}
	}
	if p.Live != nil {
		f.Live = new(fileFromProto(p.Live))
	}
	if p.Sorted != nil {
		f.Sorted = new(fileFromProto(p.Sorted))
	}
	return f
}
