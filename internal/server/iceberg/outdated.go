package iceberg

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/server/iceberg/rebase"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// A data file is *outdated* if a column has been added or widened since it was written. PyIceberg applies a filter to each file's own
// columns, so in such a file it rounds a constant to the old type, or takes a missing value for one that differs. No metadata can
// prevent that, so a base lists copies in today's columns instead. They last no longer than the base, and the next one makes them again.
// DuckDB rounds a constant to a file's float too. If there are too many to copy, an engine that they would
// mislead cannot scan the table until maintenance has renewed them.

const (
	// maxOutdated bounds the weight of the files that one base copies. If a table has more, all are listed as they are.
	maxOutdated = 32 << 20
	// A request waits for the renewal of a table of up to maxAwaited bytes until it is renewalWait old. DuckDB gives up after 30 s.
	maxAwaited, renewalWait, renewalPoll = 1 << 30, 20 * time.Second, 200 * time.Millisecond
	// withheldInfix comes before the suffix of the manifest list that PyIceberg gets if the base is outdated.
	withheldInfix = ".withheld"
)

// misleads reports whether r's client could get wrong answers from b's files.
func (b *base) misleads(r *http.Request) bool {
	return misled(r, b.Outdated, b.Floats)
}

func misled(r *http.Request, outdated, floats bool) bool {
	return outdated && fromPyIceberg(r) || floats && fromDuckDB(r)
}

// outdates reports whether files with the earlier columns are outdated by these, and whether they have floats for a double.
func outdates(columns, earlier []column) (outdated, floats bool) {
	types := make(map[table.FieldID]table.Type, len(earlier))
	for _, c := range tableSchema(earlier).Leaves() {
		types[c.ID] = c.Type
	}
	for _, c := range tableSchema(columns).Leaves() {
		if was, ok := types[c.ID]; !ok || was != c.Type {
			outdated, floats = true, floats || ok && was.Primitive == table.Float
		}
	}
	return outdated, floats
}

// awaitRenewal has the outdated files of p's table renewed if they would mislead r's client. It returns p or a later publication.
func (s *Server) awaitRenewal(r *http.Request, p *publication) *publication {
	ctx := r.Context()
	deadline, _ := ctx.Deadline()
	for s.cfg.Renew != nil && len(p.Snapshots) > 0 && p.sinceBase()[0].Base.misleads(r) {
		s.cfg.Renew(p.Table)
		if p.total().Bytes > maxAwaited || time.Until(deadline) < requestTimeout-renewalWait {
			break
		}
		time.Sleep(renewalPoll)
		t, err := s.cfg.Catalog.ReadID(ctx, p.Table, noTail)
		later := p
		if err == nil && t.Root.Manifest != p.BaseManifest {
			later, err = s.load(ctx, t, false)
		}
		if err != nil {
			break // p is still a right answer.
		}
		p = later
	}
	return p
}

// withholdOutdated keeps r's client from scanning those of m's snapshots whose outdated files would mislead it. m shows p.
func (s *Server) withholdOutdated(r *http.Request, m *tableMetadata, p *publication) {
	var outdated bool
	for _, v := range p.Snapshots {
		if v.Base != nil {
			outdated = v.Base.misleads(r)
		}
		missing := rebase.Withheld
		if misled(r, v.Outdated, v.Floats) {
			missing = onlyIncremental
		} else if !outdated {
			continue
		}
		list := s.url(v.Stem + withheldInfix + listSuffix)
		if fromDuckDB(r) { // It takes a file that the store lacks for a lack of rights, and does not name it.
			list = "/" + missing
		}
		m.Snapshots[slices.IndexFunc(m.Snapshots, func(l snapshotMetadata) bool { return l.ID == v.ID })].ManifestList = list
	}
}

// withheld returns a manifest that does not exist, as if a base had added it. A scan or a delete fails at it. An append
// opens no manifest, and an incremental read only those of appends, so neither is held up.
func (s *Server) withheld(id table.ID, base *snapshot) spec.ManifestFile {
	sequence := int64(base.Version)
	return listedManifest(s.url(table.IcebergPrefix(id)+rebase.Withheld), 1, base.ID).
		SequenceNum(sequence, sequence).AddedFiles(1).AddedRows(1).Build()
}

// mayBeOutdated goes by f's statistics, which show a number's width only if it has bounds, and never a decimal's.
func (d *draft) mayBeOutdated(f *table.DataFile) bool {
	if strings.HasPrefix(f.Object, table.IcebergPrefix(d.Table)) {
		return false // It has just been copied.
	} else if d.snap.Root.MayHaveHadLooseFields() {
		return true
	}
	leaves := d.snap.Root.Schema.Leaves()
	return !(&file{DataFile: *f}).hasAll(leaves) || d.Generation > 0 && slices.ContainsFunc(f.Columns, func(c table.ColumnStats) bool {
		i := leaves.Field(c.Field)
		return i >= 0 && len(c.Lower) < 8 && (leaves[i].Type.Primitive == table.Long || leaves[i].Type.Primitive == table.Double)
	})
}

// hasFloats reports whether f has floats for a double.
func (d *draft) hasFloats(f table.DataFile) bool {
	leaves := d.snap.Root.Schema.Leaves()
	return slices.ContainsFunc(f.Columns, func(c table.ColumnStats) bool {
		i := leaves.Field(c.Field)
		return i >= 0 && len(c.Lower) == 4 && leaves[i].Type.Primitive == table.Double
	})
}

// inTodaysColumns returns files with a copy in place of each outdated one that engines would read. The copies are in the store.
// If they are too many, it returns files as they are, and the objects of the outdated ones.
func (d *draft) inTodaysColumns(ctx context.Context, files []table.DataFile) (_ []table.DataFile, tooMany map[string]bool, _ error) {
	cfg := &d.server.cfg
	suspects, weight := shownFiles(files, d.mayBeOutdated)
	if weight > maxOutdated { // Maintenance renews only those that are sure to be.
		outdated, err := d.outdatedAmong(ctx, files, suspects)
		if err != nil {
			return nil, nil, err
		}
		if suspects, weight = shownFiles(files, func(f *table.DataFile) bool { return outdated[f.Object] }); weight > maxOutdated {
			return files, outdated, nil
		}
	}
	if cfg.HasColumns == nil {
		return files, nil, nil
	}
	files = slices.Clone(files)
	// Each base makes these anew, and a published one keeps them, so on a full store they would take the room that erasure needs.
	g, ctx := contain.WithContext(store.WithPurpose(ctx, store.Optional))
	g.SetLimit(maxCompactions)
	for _, i := range suspects {
		g.Go(func() error {
			shown := cmp.Or(files[i].Live, &files[i])
			if current, err := cfg.HasColumns(ctx, shown, d.snap.Root.Schema); current || err != nil {
				return err
			}
			made, uploaded, err := cfg.Compactor.CopyAfter(ctx, d.Table, d.snap.Root, func() string { return newStem(d.snap) + dataSuffix }, *shown, 0)
			if err != nil {
				return err
			}
			if d.server.puts.Reserve(); files[i].Live != nil {
				files[i].Live = &made
			} else {
				files[i] = made
			}
			return uploaded()
		})
	}
	return files, nil, g.Wait()
}

// outdatedAmong tells, by the object that engines would read, which of the files at some positions are outdated.
func (d *draft) outdatedAmong(ctx context.Context, files []table.DataFile, positions []int) (outdated map[string]bool, err error) {
	shown := make([]table.DataFile, len(positions))
	for i, at := range positions {
		shown[i] = *cmp.Or(files[at].Live, &files[at])
	}
	if outdated = map[string]bool{}; d.server.cfg.Narrower != nil {
		if outdated, err = d.server.cfg.Narrower(ctx, &d.snap.Root, shown); err != nil {
			return nil, err
		}
	}
	for i := range shown {
		if shown[i].IsOutdated(d.snap.Root.Schema) {
			outdated[shown[i].Object] = true
		}
	}
	return outdated, nil
}

// shownFiles returns the positions of those files for which engines would read one that is wanted, and the weight of those.
func shownFiles(files []table.DataFile, wanted func(*table.DataFile) bool) (positions []int, weight int64) {
	for i := range files {
		if shown := cmp.Or(files[i].Live, &files[i]); wanted(shown) {
			positions, weight = append(positions, i), weight+shown.Weight()
		}
	}
	return positions, weight
}
