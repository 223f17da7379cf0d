package backup

import (
	"context"
	"errors"
	"hash/maphash"
	"iter"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// This file is for a restore that can't rely on the version log (see roller.reliesOnLog). An acknowledged write may then have
// left nothing but its rows in a pack.
// Tails and the log say where their writes are, so a pack that they fill is not read at all. But a pack does not say whose
// rows it has, and the history does not say in which pack a write was. So for the other packs a restore counts: if those
// from some epoch on have more rows than the restored tables got from that epoch on, the rest may have been acknowledged.
// They may also be a repeat, or a write that failed, and then the restore is refused without cause.

const (
	// packsAtOnce bounds the small reads from packs. At 25 ms each, that is about the 5,500 a second that S3 allows a prefix.
	packsAtOnce     = 128
	packBytesAtOnce = 256 << 20
	// packsInARound are read before any is counted. Each round waits for its slowest read.
	packsInARound = 16 * packsAtOnce
)

// ListPacks returns Backup.Packs for a backup that is about to be taken, so that a restore need not suspect the repeats and
// the failed writes from before it. It returns nil if the store has seen more than the catalog has, whose packs it must suspect.
func ListPacks(ctx context.Context, c *catalog.Client, s store.Store) (map[uint64]bool, error) {
	state, err := c.State(ctx)
	if err != nil {
		return nil, err
	}
	markers, err := rollback.List(ctx, s)
	if err != nil || len(markers) == 0 {
		return nil, err
	}
	digests, highest := map[uint64]bool{}, markers[len(markers)-1].Position
	for o, err := range s.List(ctx, table.PackPrefix, table.PackPrefixOf(state.Epoch-min(state.Epoch, table.OpenEpochs))) {
		if err != nil {
			return nil, err
		}
		if position, ok := table.ParsePosition(strings.TrimPrefix(o.Key, table.PackPrefix)); ok && highest.Less(position) {
			highest = position
		}
		digests[table.Digest([]byte(o.Key))] = true
	}
	if err := rollback.CheckSwaps(ctx, c, s); errors.Is(err, catalog.ErrRewound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if state, err = c.State(ctx); err != nil || state.Less(highest) || rollback.Behind(state, markers) {
		return nil, err
	}
	return digests, nil
}

// pack is one that is not empty, and in which a write may have landed after the newest source was taken.
type pack struct {
	key string
	table.Position
	rowBytes int64 // its size without its part of the log, or 0 if it is known only by a salvaged write
}

// isFilledBy reports whether some files, which are in order, leave no room in p for another.
func (p pack) isFilledBy(files []table.File) bool {
	var at int64
	for _, f := range files {
		if f.Offset <= at {
			at = max(at, f.Offset+f.Length)
		}
	}
	return at >= p.rowBytes
}

// lostPacks returns all such packs that known writes do not fill, unless the restored tables account for every row in them.
func (r *roller) lostPacks(ctx context.Context, all []restored) ([]pack, error) {
	if r.sources.cut != nil { // whose packs have only its own writes
		return nil, nil
	}
	if r.reliesOnLog() && !slices.ContainsFunc(all, func(t restored) bool { return t.leftOut != "" && !t.already || len(t.Losses) > 0 }) {
		return nil, nil
	}
	packs, err := r.laterPacks(ctx)
	if err != nil || len(packs) == 0 {
		return nil, err
	}
	var landed archivedRows
	if r.placed, landed, err = r.landedRows(ctx, all, packs[0].Epoch); err != nil {
		return nil, err
	}
	r.landedNames = landed.names
	packs = slices.DeleteFunc(packs, func(p pack) bool { return p.isFilledBy(inOrder(r.placed[p.key])) })
	seen := copies{}
	for key, files := range r.placed {
		here := copies{}
		for _, f := range files {
			seen.isNew(here, key, f.Checksum)
		}
	}
	// A cluster that has no log yet has only just come to a format with indexes, and few of its writes are in one.
	usesIndexes := r.hasLanes && r.logWasOn
	var uploaded int64
	slices.Reverse(packs) // What is lost is the newest, so this seldom reads far.
	for some := range slices.Chunk(packs, packsInARound) {
		rests, err := r.readRests(ctx, some)
		if err != nil {
			return nil, err
		}
		for i, p := range some {
			here := copies{}
			for _, f := range r.placed[p.key] {
				seen.isNew(here, p.key, f.Checksum)
			}
			for _, b := range rests[i].batches {
				if b.ofAnother || b.unnamed && usesIndexes || seen.isNew(here, p.key, b.checksum) || landed.alike[b.records] {
					uploaded += b.records
				}
			}
			if rests[i].damaged || uploaded > landed.since(p.Epoch) {
				return packs, nil
			}
		}
	}
	return nil, nil
}

// worthKeeping returns the keys of those packs that have anything but restored writes and copies of them.
func (r *roller) worthKeeping(ctx context.Context, packs []pack) (keys []string, _ error) {
	rests, err := r.readRests(ctx, packs)
	if err != nil {
		return nil, err
	}
	kept := map[fingerprint]bool{}
	for _, files := range r.placed {
		for _, f := range files {
			kept[fingerprint{f.Length, f.Checksum}] = true
		}
	}
	for i, rest := range rests {
		if packs[i].rowBytes == 0 || rest.damaged || slices.ContainsFunc(rest.batches, func(b batch) bool { return !kept[b.fingerprint] || b.ofAnother }) {
			keys = append(keys, packs[i].key)
		}
	}
	return keys, nil
}

// copies tells a write from a copy of it. A slow upload is sent again in another pack of the same node, which is named after
// the same position unless the catalog has moved. It holds the most times that any one such pack has some bytes.
type copies map[copyOf]int

type copyOf struct {
	packs    string // their keys, but for the counter at the end
	checksum uint32
}

// isNew takes the next file of a pack, whose earlier ones are in here, and reports whether no other pack has a copy of it.
func (seen copies) isNew(here copies, key string, checksum uint32) bool {
	key = table.BeforeTag(key)
	c := copyOf{key[:max(strings.LastIndexByte(key, '-'), 0)], checksum}
	if here[c]++; here[c] <= seen[c] {
		return false
	}
	seen[c] = here[c]
	return true
}

// laterPacks lists those packs, oldest first.
func (r *roller) laterPacks(ctx context.Context) (packs []pack, _ error) {
	for o, err := range r.store.List(ctx, table.PackPrefix, "") {
		if err != nil {
			return nil, err
		}
		if position, later := r.isLater(o.Key); later && o.Size > 0 {
			p := pack{o.Key, position, o.Size}
			if end, ok := table.LogOffset(o.Key); ok {
				p.rowBytes = end
			}
			packs = append(packs, p)
		}
	}
	return packs, nil
}

// isLater reports whether a write may have landed in a pack after the newest source was taken.
func (r *roller) isLater(key string) (position table.Position, later bool) {
	taken, earlier := r.sources.newest().position(), r.sources.newest().Packs
	position, ok := table.ParsePosition(strings.TrimPrefix(key, table.PackPrefix))
	return position, ok && !earlier[table.Digest([]byte(key))] && !position.Epoch.ClosedAt(taken.Epoch) && (!r.sources.settled || taken.Less(position))
}

// addLostCopies adds to some packs the later ones from which a write was salvaged that no restored table has. Such
// a pack may be gone, so it can't be counted. But only a write that has landed gets a copy, and its saved tail outlives that.
func (r *roller) addLostCopies(ctx context.Context, all []restored, packs []pack) ([]pack, error) {
	var salvaged []table.File
	for o, err := range r.store.List(ctx, table.SalvagePrefix, "") {
		if err != nil {
			return nil, err
		}
		f, ours := table.ParseSalvageKey(o.Key)
		if _, later := r.isLater(f.Object); ours && later {
			salvaged = append(salvaged, f)
		}
	}
	if salvaged == nil {
		return packs, nil
	}
	placed, _, err := r.landedRows(ctx, all, epochOf(salvaged[0].Object)) // A checkpoint may have archived them since.
	if err != nil {
		return nil, err
	}
	lost := map[string]bool{}
	for _, f := range salvaged {
		if !slices.ContainsFunc(placed[f.Object], func(p table.File) bool { return p.Offset == f.Offset }) {
			lost[f.Object] = true
		}
	}
	for _, p := range packs {
		delete(lost, p.key)
	}
	for key := range lost {
		packs = append(packs, pack{key: key})
	}
	return packs, nil
}

// rest describes what a pack has besides the writes in roller.placed.
type rest struct {
	batches []batch
	damaged bool
}

type batch struct {
	fingerprint
	records int64
	// ofAnother says that the pack's index gives it a name which no restored write has. It is then no copy of one, whatever its bytes.
	ofAnother bool
	// unnamed says that it is not in the index. From table.FormatLanes on that is rare, so it need not be taken for a copy on trust.
	unnamed bool
}

type fingerprint struct {
	length   int64
	checksum uint32
}

func (r *roller) readRests(ctx context.Context, packs []pack) ([]rest, error) {
	rests := make([]rest, len(packs))
	group, ctx := errgroup.WithContext(ctx)
	for i, p := range packs {
		r.goRead(ctx, group, p.rowBytes, func() error {
			body, err := r.store.Get(ctx, p.key, 0, -1)
			if err != nil && !archive.IsDamage(err) {
				return err
			}
			known := append([]table.File{{Length: table.IndexLength(body)}}, inOrder(r.placed[p.key])...)
			files, ok := rows.SplitPack(without(body[:min(p.rowBytes, int64(len(body)))], known))
			rests[i].damaged = err != nil || !ok
			named, others := r.namedIn(p.key, body)
			for _, f := range files {
				bytes := fingerprint{int64(len(f.Bytes)), table.Checksum(f.Bytes)}
				rests[i].batches = append(rests[i].batches, batch{bytes, f.Records, others[bytes] > 0, named[bytes] <= 0})
				named[bytes]--
				others[bytes]--
			}
			return nil
		})
	}
	return rests, group.Wait()
}

// namedIn counts the writes in a pack's index that are not in roller.placed, and all whose names no restored write has.
func (r *roller) namedIn(key string, body []byte) (named, others map[fingerprint]int) {
	named, others = map[fingerprint]int{}, map[fingerprint]int{}
	placed := map[int64]bool{}
	for _, f := range r.placed[key] {
		placed[f.Offset] = true
	}
	convoys, _ := table.ParseIndex(key, body) // An index that is damaged names nothing.
	for i := range convoys {
		for _, w := range commit.WritesOf(&convoys[i]) {
			bytes := fingerprint{w.File.Length, w.File.Checksum}
			if !placed[w.File.Offset] {
				named[bytes]++
			}
			if !r.landedNames.has(convoys[i].Table, w.Name) {
				others[bytes]++
			}
		}
	}
	return named, others
}

// nameSet has only hashes, since a busy cluster has millions of recent names.
type nameSet map[uint64]bool

var nameSeed = maphash.MakeSeed()

func hashOfName(id table.ID, name table.Name) uint64 {
	return maphash.Comparable(nameSeed, id) ^ maphash.Comparable(nameSeed, name)
}

func (s nameSet) has(id table.ID, name table.Name) bool { return s[hashOfName(id, name)] }

func (s nameSet) add(id table.ID, records ...table.Record) {
	for i := range records {
		for _, w := range records[i].Writes {
			s[hashOfName(id, w.Name)] = true
		}
	}
}

// goRead starts a read of so many bytes from a pack, once the reads for all tables together leave room for it.
func (r *roller) goRead(ctx context.Context, group *errgroup.Group, size int64, read func() error) {
	weight := min(max(size, packBytesAtOnce/packsAtOnce), packBytesAtOnce)
	canceled := r.reading.Acquire(ctx, weight)
	group.Go(func() error {
		if canceled != nil {
			return canceled
		}
		defer r.reading.Release(weight)
		return read()
	})
}

// without returns a pack without some of its files, which are in order.
func without(body []byte, files []table.File) (rest []byte) {
	var at int64
	for _, f := range files {
		if f.Offset >= at && f.Offset+f.Length <= int64(len(body)) {
			rest, at = append(rest, body[at:f.Offset]...), f.Offset+f.Length
		}
	}
	return append(rest, body[at:]...)
}

// countsByEpoch holds a number for each epoch.
type countsByEpoch map[table.Epoch]int64

func (counts countsByEpoch) since(first table.Epoch) (n int64) {
	for epoch, count := range counts {
		if epoch >= first {
			n += count
		}
	}
	return n
}

// archivedRows counts the rows of archived writes.
type archivedRows struct {
	countsByEpoch
	// alike has the numbers of rows of which there are two equal writes. What looks like a copy may then be a third.
	alike   map[int64]bool
	digests map[uint64]bool
	names   nameSet // of the tails' writes too
}

func (a archivedRows) add(epoch table.Epoch, w *table.Write, placed bool) {
	n := w.Rows + w.Rejects
	if !placed {
		a.countsByEpoch[epoch] += n
	}
	if n > 0 && a.digests[w.Digest] {
		a.alike[n] = true
	}
	a.digests[w.Digest] = true
}

// landedRows returns where the restored writes are, as far as tails and the log tell, and counts
// the rows of the other archived versions that may have come from packs of an epoch or a later one.
func (r *roller) landedRows(ctx context.Context, all []restored, first table.Epoch) (table.Files, archivedRows, error) {
	placed, taken := table.Files{}, map[table.ID]uint64{}
	landed := archivedRows{countsByEpoch{}, map[int64]bool{}, map[uint64]bool{}, nameSet{}}
	if r.sources.settled || r.sources.newest().Packs != nil { // The packs of its versions are not among the later ones.
		for _, t := range r.sources.newest().Tables {
			taken[t.ID] = t.Head.Version
		}
	}
	for _, result := range all {
		t := result.table
		if t == nil {
			continue
		}
		placed.Add(t.Tail)
		landed.names.add(t.id, t.Tail...)
		for record, err := range r.archivedSince(ctx, t, first, taken[t.id]) {
			if err != nil {
				return nil, landed, err
			}
			logged := t.log.find(record.Head()) // Only that copy says where its writes were.
			placed.Add(logged)
			landed.names.add(t.id, record)
			for _, w := range record.Writes {
				if w.Name.Kind != table.ByPart {
					landed.add(record.Epoch, &w, logged != nil)
				}
			}
		}
	}
	return placed, landed, nil
}

// archivedSince yields those of t's archived records above after that may be of an epoch or a later one.
func (r *roller) archivedSince(ctx context.Context, t *rolled, first table.Epoch, after uint64) iter.Seq2[table.Record, error] {
	return func(yield func(table.Record, error) bool) {
		segments := t.manifest.Segments[archive.History]
		i := slices.IndexFunc(segments, func(s archive.Segment) bool { return s.Epoch >= first })
		if i < 0 {
			return
		}
		for record, err := range r.history(ctx, t, max(segments[i].First-1, after)) {
			if record.Version > t.Root.Through || !yield(record, err) {
				return
			}
		}
	}
}

func inOrder(files []table.File) []table.File {
	return slices.SortedFunc(slices.Values(files), func(a, b table.File) int { return int(a.Offset - b.Offset) })
}
