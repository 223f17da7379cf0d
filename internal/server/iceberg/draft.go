package iceberg

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// draft is a publication that is being made, with the objects that must be in the store
// before anyone is told of it.
type draft struct {
	*publication
	server  *Server
	snap    *table.Snapshot
	objects map[string][]byte
	since   int64 // the Time of its new snapshots
	// removing is how many rows have left the table since its newest snapshot.
	removing  int64
	mayLack   bool           // some of those may be in no file any more
	uploads   []func() error // wait for copies that are still on their way
	dead      table.RowSet   // see keyed.go
	awaitDead func() error   // Until it has returned, Removed and removing lack the dead rows.
	after     uint64         // the version up to which its parent's snapshots reach
	unerased  table.Epoch    // see the function of that name
	// givenUp has a read of each object that the draft does without, as damaged. See confirmDamage.
	givenUp []func(context.Context) error
	drafting
}

// drafting says what a draft is for.
type drafting struct {
	published bool // see publisher.go
	// keepFiles puts off a new base for a while. It is for the load with which Java's client works out
	// a DELETE of whole files again, and gives up if those have been merged with others.
	keepFiles bool
	// mend asks for a new base, as when the store has lost a part of the last snapshot.
	mend bool
}

// draft continues parent, which may be nil and is at no later version, up to snap's head.
// The last snapshot that it adds has the given id.
func (s *Server) draft(ctx context.Context, snap *table.Snapshot, parent *publication, id int64, how drafting) (*draft, error) {
	d := &draft{server: s, snap: snap, drafting: how, objects: map[string][]byte{}, publication: &publication{
		Stem: newStem(snap), Table: snap.ID, Version: snap.Head.Version, Time: snap.Head.Time,
		Schema: columnsOf(&snap.Root), Properties: snap.Root.Annotations.Properties, LastField: snap.Root.LastField, Generation: snap.Root.Generation,
		Removed: max(int64(snap.Head.NextRow)-snap.Head.Rows, 0), SortOrder: sortFieldsOf(&snap.Root),
	}}
	d.followRule()
	d.awaitDead = d.findDead(ctx)
	if snap.Root.Generation >= table.RestoredGenerations {
		id = drawID() // Engines may know its version as that of a lost snapshot.
	}
	var detaches bool
	if known, possible, err := s.hasInheritedName(ctx, snap); err != nil {
		return nil, err
	} else if possible {
		// A reader's place in the table that had this name must not be found in this one.
		// If that is a mere possibility, the listed ids stand unless the table may have been renamed since they were given.
		id = drawID()
		if parent != nil && (known || parent.Generation != d.Generation) && slices.ContainsFunc(parent.Snapshots, snapshot.hasVersionAsID) {
			if detaches = d.mayDetach(); detaches {
				d.mend = true
			} else {
				parent = nil
			}
		}
	}
	var after table.Head // as far as the listed snapshots reach
	if parent != nil {
		if d.inherit(parent, snap.Epoch); len(d.Snapshots) > 0 {
			after = table.Head{Version: parent.Version, Time: parent.Time}
			d.Appended, d.BaseManifest = parent.Appended, parent.BaseManifest
			d.removing, d.after = d.Removed-parent.Removed, parent.Version
		}
	}
	if snap.Head.Rows+d.Removed == 0 && len(d.Snapshots) == 0 || after.Version == d.Version && !d.mend && d.serves(d.Version, snap.Epoch) {
		return d, d.awaitDead() // The table has never had a row, or only the old end of the list has aged.
	}
	listed := len(d.Snapshots)
	changed, more := s.firstChange(ctx, snap, after.Version)
	if d.since = d.Time; !more {
		d.since = changed
	}
	if err := d.extend(ctx, after.Version, id, more); err != nil {
		return nil, err
	}
	first := &d.Snapshots[listed]
	switch {
	case listed > 0:
		first.Changed = changed
	case changed == 0 || d.Removed > 0: // Whoever found no snapshot there might conclude that the removed rows never existed.
		first.GapFrom = beginningOfTime
	default:
		first.GapFrom = changed
	}
	first.GapFrom = d.gapBefore(listed)
	if d.Snapshots = d.listable(d.Snapshots, snap.Epoch); detaches {
		d.detach()
	}
	return d, nil
}

// extend adds the snapshots that lead from version after to the head. several says that more than one of those versions changes the table.
func (d *draft) extend(ctx context.Context, after uint64, id int64, several bool) error {
	manifest, err := d.server.cfg.Archive.Manifest(ctx, d.snap.Root)
	if err != nil {
		return err
	}
	d.unerased = unerased(d.snap, manifest)
	c := planCopies(manifest.Files, d.snap.Tail, after, d.snap.Root.Schema.Width())
	maySupersede := d.snap.Root.Keyed && len(c.rest)+len(c.whole)+len(c.newer) > 0
	if !maySupersede && d.awaitDead() != nil {
		return d.awaitDead()
	}
	newBase := after == 0 || maySupersede || d.removing > 0 || d.baseIsDue(c)
	if !newBase {
		c.older = nil
	}
	files, uploads, err := d.server.copy(ctx, d.snap, c)
	if err = cmp.Or(err, d.awaitDead()); err != nil {
		return err
	}
	d.uploads = uploads
	added, all := slices.Concat(files.rest, c.whole, files.newer), slices.Concat(manifest.Files, files.older, files.newer)
	if after == 0 || !newBase {
		add := func(id int64) error { return d.addAppend(id, added) }
		if after == 0 {
			add = func(id int64) error { return d.addBase(ctx, id, manifest, all) }
		}
		if !several || d.published {
			return add(id)
		}
		// A stream that starts from now, as Flink's do, begins with the rows of the current snapshot. So that gets none of the older ones.
		if err := add(drawID()); err != nil {
			return err
		}
		return d.addAppend(id, nil)
	}
	if len(added) > 0 {
		// It has the removed rows too, since incremental readers must get every append.
		// Those that are erased already it cannot have.
		d.mayLack = manifest.Removed.MayLack(&archive.Removed{}, after, 0)
		if err := d.addAppend(drawID(), withoutRemovals(added)); err != nil {
			return err
		}
	}
	if err := d.addBase(ctx, drawID(), manifest, all); err != nil {
		return err
	}
	// Spark's streams rest only on appends. This empty one, which costs no object, carries
	// them past the base before the snapshots ahead of it are dropped from the list.
	return d.addAppend(id, nil)
}

// baseIsDue reports whether engines should now be shown what compaction has done. Doing so
// on every load of a busy table would cost two more objects each time.
func (d *draft) baseIsDue(c copies) bool {
	since := d.sinceBase()
	compacted, slack := len(c.older)+len(c.newer) == 0 && d.BaseManifest != d.snap.Root.Manifest, 1
	if d.keepFiles {
		compacted, slack = false, 2
	}
	return d.mend || d.isAged(d.snap.Epoch) || d.outlivesErasure() || since[0].Generation != d.Generation || since[0].Columns != len(d.Schema) ||
		len(d.Appended)+len(c.rest)+len(c.whole)+len(c.newer) > slack*maxAppendedFiles || len(since) > slack*maxAppendedSnapshots ||
		compacted || since[0].Base.Outdated && d.BaseManifest != d.snap.Root.Manifest
}

func (d *draft) next(id int64, files []table.DataFile) (snapshot, []file) {
	entries := make([]file, len(files))
	for i, f := range files {
		entries[i] = file{DataFile: f, Snapshot: id, Version: d.Version}
	}
	return snapshot{
		ID: id, Version: d.Version, Time: d.since, Columns: len(d.Schema), Stem: newStem(d.snap), Added: countOf(files),
		Generation: d.Generation, SchemaID: d.schemaID(),
	}, entries
}

func (d *draft) addBase(ctx context.Context, id int64, m *archive.Manifest, files []table.DataFile) error {
	files, tooMany, err := d.inTodaysColumns(ctx, files)
	if err != nil {
		return err
	}
	files, holed, err := d.findRemoved(ctx, m, withoutSorted(files, tooMany))
	if err != nil {
		return err
	}
	// The outdated ones may have no row left.
	outdated := slices.ContainsFunc(files, func(f table.DataFile) bool { return tooMany[f.Object] })
	s, entries := d.next(id, files)
	s.Base = &base{Epoch: d.snap.Epoch, Removes: d.removing > 0, Outdated: outdated, Floats: outdated && slices.ContainsFunc(files, d.hasFloats)}
	if err := d.addDeletes(ctx, &s, holed); err != nil {
		return err
	}
	if err := d.noteLasting(ctx, &s, files); err != nil {
		return err
	}
	d.removing, d.mayLack = 0, false
	d.Snapshots, d.Appended, d.BaseManifest = append(d.Snapshots, s), nil, d.snap.Root.Manifest
	if err := d.addManifests(entries); err != nil {
		return err
	}
	return d.checkRows()
}

func (d *draft) addAppend(id int64, files []table.DataFile) error {
	s, entries := d.next(id, files)
	s.Incremental = d.removing > 0
	if len(files) > 0 && !s.Incremental {
		s.Outdated, s.Floats = outdates(d.Schema, d.columnsAt(&d.sinceBase()[0]))
	}
	if len(files) == 0 {
		parent := &d.Snapshots[len(d.Snapshots)-1]
		s.Stem, s.ForWriters = parent.Stem, parent.ForWriters
	}
	d.Snapshots, d.Appended = append(d.Snapshots, s), slices.Concat(d.Appended, entries)
	if len(files) > 0 {
		if err := d.addManifests(d.Appended); err != nil {
			return err
		}
	}
	return d.checkRows()
}

// checkRows turns a mistake in choosing or copying files into an error, before an engine can read it.
func (d *draft) checkRows() error {
	rows, want := d.total().Rows-d.sinceBase()[0].Base.Deletes.Rows, d.rows()+d.removing
	if rows != want && (!d.mayLack || rows > want || rows < d.rows()) {
		return fmt.Errorf("version %d of %s has %d rows, but its files hold %d", d.Version, d.snap.Root.Name, want, rows)
	}
	return nil
}

// storedMetadata is a metadata file. Engines ignore the member that they do not know, and
// keeping it here saves each load a PUT.
type storedMetadata struct {
	*tableMetadata // which the published chain has elsewhere
	sealed
}

// upload writes the draft's objects, all at once: no one looks for them before the pointer moves.
func (d *draft) upload(ctx context.Context) (err error) {
	var stored storedMetadata
	if stored.sealed, err = d.server.seal(d.publication); err != nil {
		return err
	}
	if !d.published {
		stored.tableMetadata = new(d.server.metadata(d.publication))
	}
	if d.objects[stateKey(d.Stem)], err = json.Marshal(stored); err != nil {
		return err
	}
	g, uploading := contain.WithContext(ctx)
	for _, uploaded := range d.uploads {
		g.Go(uploaded)
	}
	for key, body := range d.objects {
		g.Go(func() error { return d.server.cfg.Store.Put(uploading, key, body) })
	}
	if err := g.Wait(); err != nil {
		return err
	}
	return d.confirmDamage(ctx)
}
