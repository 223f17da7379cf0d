package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The snapshots of a table with a table.Publishing rule do not die of age. Garbage collection asks Needs what they refer to, and spares that.
//
// Such a table has two chains of them. Loads extend one as ever, so only a bound on its length keeps it small.
// The *published* chain (publisher.go) grows only by the rule, so it can reach back as far as the rule says.
//
// Erasure comes before the rule. The snapshots that show a removed value leave the list in time. Later bases may still have the value
// in their files, behind position deletes. Those *lapse*: they lose their files, but stay listed, so that streams get past them.

const (
	// These bound the two chains, as maxSnapshots does. Each load that finds new rows stores the first one whole.
	maxLastingSnapshots, maxPublishedSnapshots = 2048, 1 << 16
	// These end the stem of a publication of either chain, so that its pointer shows that it has not died.
	lastingMark, publishedMark = "-lasting", "-published"
	// stateSuffix is for a publication of the published chain, whose metadata file is named after its number.
	stateSuffix = ".state.json"
)

// lasting is the rule by which a publication was made.
type lasting struct {
	Every time.Duration `json:"every"`
	Keep  time.Duration `json:"keep"`
	// KeepEpochs is Keep again. Both must have passed, so that neither a wrong clock nor shorter epochs end a snapshot early.
	KeepEpochs table.Epoch `json:"keep_epochs"`
	// EraseEpochs is for how long a removed value may stay in a listed snapshot. Only earlier releases go by it, since the settings may change.
	EraseEpochs table.Epoch `json:"erase_epochs"`
	Published   bool        `json:"published,omitempty"`

	timeIsUp func(removed, now table.Epoch) bool // Config.MustErase
}

// ruleOf returns the zero rule for a dropped table.
func ruleOf(root *table.Root) table.Publishing {
	if root.Dropped != 0 {
		return table.Publishing{}
	}
	return root.Annotations.Publishing()
}

// followRule makes a new draft last, if its table has a rule.
func (d *draft) followRule() {
	rule, cfg := ruleOf(&d.snap.Root), &d.server.cfg
	if rule == (table.Publishing{}) {
		return
	}
	d.Lasting = &lasting{rule.Every, rule.Keep, table.Epoch(rule.Keep/cfg.EpochLength) + 1, cfg.EraseEpochs, d.published, cfg.MustErase}
	if d.published {
		d.Stem += publishedMark
	} else {
		d.Stem += lastingMark
	}
}

func (p *publication) isPublished() bool { return p.Lasting != nil && p.Lasting.Published }

// stateKey names the object that has a publication.
func stateKey(stem string) string {
	if strings.HasSuffix(stem, publishedMark) {
		return stem + stateSuffix
	}
	return stem + metadataSuffix
}

func (l *lasting) most() int {
	if l.Published {
		return maxPublishedSnapshots
	}
	return maxLastingSnapshots
}

func (l *lasting) mustErase(removed, now table.Epoch) bool {
	return removed != 0 && l.timeIsUp(removed, now)
}

// oldestNeeded returns the position of the last base before which all snapshots have had their time.
func (l *lasting) oldestNeeded(snapshots []snapshot, now table.Epoch) int {
	for i, s := range slices.Backward(snapshots) {
		// Whoever has just read the snapshots before a young base gets as long as on any table.
		if s.Base == nil || servable(now).admits(s.Base.Epoch) {
			continue
		}
		kept := now > s.Base.Epoch+l.KeepEpochs && time.Since(time.UnixMicro(s.Base.Made)) > l.Keep
		if kept || l.mustErase(s.Base.Ends, now) {
			return i
		}
	}
	return 0
}

// earliest passes over the zeros, which stand for none.
func earliest(a, b table.Epoch) table.Epoch { return min(cmp.Or(a, b), cmp.Or(b, a)) }

func removesValues(r *table.Record) bool {
	return r.Removed() > 0 || slices.ContainsFunc(r.Change.Steps(), func(c table.Change) bool { return c.Kind == table.DropColumn })
}

// unerased returns the epoch of the oldest removal whose values a table's files or its tail may have, or 0. No snapshot has its rejects.
func unerased(snap *table.Snapshot, m *archive.Manifest) table.Epoch {
	oldest := m.Removed.Since()
	for i := range snap.Tail {
		if r := &snap.Tail[i]; r.Kind != table.Append && removesValues(r) {
			oldest = earliest(oldest, r.Epoch+1) // as the root will count it
		}
	}
	return oldest
}

// outlivesErasure reports whether the newest base may have values that the table's own files no longer do.
func (d *draft) outlivesErasure() bool {
	held := d.sinceBase()[0].Base.Holds
	return d.Lasting != nil && held != 0 && held < cmp.Or(d.unerased, held+1)
}

// noteLasting comes before s, a new base with these files, is listed. It notes what only the snapshots before it need, and when erasure ends each.
func (d *draft) noteLasting(ctx context.Context, s *snapshot, files []table.DataFile) error {
	// The newest base begins to last if its table gets a rule.
	if s.Base.Made, s.Base.Holds = time.Now().UnixMicro(), d.unerased; s.Base.Deletes.Rows > 0 {
		s.Base.Holds = earliest(s.Base.Holds, d.snap.Epoch+1)
	}
	since := d.sinceBase()
	if since == nil || d.Lasting == nil {
		return nil
	}
	if s.Base.Removes || d.dropsColumns() {
		s.Base.Ends = d.firstEpoch(ctx, since[0].Base.Epoch)
	}
	had, err := d.server.filesOfBase(ctx, &since[0])
	if archive.IsDamage(err) { // If so, no engine can read that base, and it needs no file.
		last := since[0]
		d.givenUp = append(d.givenUp, func(ctx context.Context) error {
			_, err := d.server.filesOfBase(ctx, &last)
			return err
		})
	} else if err != nil {
		return err
	}
	for i := range files {
		delete(had, files[i].Object)
	}
	prefix := table.Prefix(d.Table)
	for object := range had {
		since[0].Files = append(since[0].Files, strings.TrimPrefix(object, prefix))
	}
	for _, f := range d.Appended {
		by := &since[slices.IndexFunc(since, func(v snapshot) bool { return v.ID == f.Snapshot })]
		by.Files = append(by.Files, strings.TrimPrefix(f.Object, prefix))
	}
	return nil
}

// dropsColumns reports whether the newest base, or a file that was appended to it, has a column that the table no longer does.
func (d *draft) dropsColumns() bool {
	leaves := d.snap.Root.Schema.Leaves()
	isDropped := func(id table.FieldID) bool { return id <= d.LastField && leaves.Field(id) < 0 }
	hasOne := func(f file) bool {
		return slices.ContainsFunc(f.Columns, func(c table.ColumnStats) bool { return isDropped(c.Field) })
	}
	had := tableSchema(d.columnsAt(&d.sinceBase()[0])).Leaves()
	return slices.ContainsFunc(had, func(c table.Column) bool { return isDropped(c.ID) }) || slices.ContainsFunc(d.Appended, hasOne)
}

// firstEpoch returns that of the first version which the draft adds, or an earlier one.
func (d *draft) firstEpoch(ctx context.Context, earlier table.Epoch) table.Epoch {
	for r, err := range d.server.cfg.Archive.History(ctx, *d.snap, d.after) {
		if err != nil || r.Kind != table.Checkpoint {
			return max(earlier, r.Epoch)
		}
	}
	return earlier
}

// filesOfBase reads a base's manifest.
func (s *Server) filesOfBase(ctx context.Context, b *snapshot) (map[string]bool, error) {
	if b.Added.Files == 0 {
		return map[string]bool{}, nil
	}
	key, id, count, checksum := b.Stem+manifestSuffix, b.ID, b.Added.Files, b.Base.ManifestChecksum
	parse := func(body []byte) (map[string]bool, error) {
		files := map[string]bool{}
		if checksum == 0 || checksum == table.Checksum(body) {
			described := spec.NewManifestFile(formatVersion, "", int64(len(body)), 0, id).Build()
			entries, _ := spec.ReadManifest(described, bytes.NewReader(body), false) // Then some are missing.
			for _, e := range entries {
				files[strings.TrimPrefix(e.DataFile().FilePath(), s.url(""))] = true
			}
		}
		if int64(len(files)) != count {
			return nil, fmt.Errorf("%s: %w", key, store.ErrDamaged)
		}
		return files, nil
	}
	if checksum != 0 {
		return store.Read(ctx, s.cfg.Store, key, 0, -1, parse)
	}
	body, err := store.ReadTwice(ctx, s.cfg.Store, key, 0, -1)
	if err != nil {
		return nil, err
	}
	return parse(body)
}

// swapLasting moves a pointer to a draft. Garbage collection must find it there before the draft's files can be due, however long this node has paused.
func (d *draft) swapLasting(ctx context.Context, key string, old, next []byte) (bool, error) {
	return d.server.cfg.Catalog.SwapSettingBefore(ctx, key, old, next, d.snap.Epoch+grace/2)
}

// Needs returns a test of whether a table's lasting snapshots need one of its objects. It holds for those that
// have been garbage otherwise for a whole grace period before the call, since no later publication can bring those in.
// It fails while damage hides what they need. See NeedsOrMends.
func (s *Server) Needs(ctx context.Context, id table.ID, now table.Epoch) (func(key string) bool, error) {
	// A snapshot's files outlive its place in the list, for whoever is still reading it.
	n := needs{now: table.Epoch(servable(now)), objects: map[string]bool{}, stems: map[string]bool{}}
	published, err := s.findPublished(ctx, id)
	if err == nil && published.isUnknown() {
		err = fmt.Errorf("%s: %w", published.damaged[0], store.ErrDamaged)
	}
	if err == nil && (published.Stem != "" || published.adopted) {
		err = s.addNeeds(ctx, &n, published.publication, table.PublishedSetting(id), published.stored)
	}
	if err != nil || published.stored == nil { // The table has never had a rule.
		return n.has, err
	}
	pointer, err := s.cfg.Catalog.Setting(ctx, pointerKey(id))
	if !strings.HasSuffix(string(pointer), lastingMark) {
		return n.has, err
	}
	loaded, err := s.recall(ctx, id, string(pointer))
	if err == nil || errors.Is(err, store.ErrNotFound) {
		err = s.addNeeds(ctx, &n, loaded, pointerKey(id), pointer)
	}
	return n.has, err
}

// addNeeds takes the publication, or nil, to which the setting key had this pointer.
func (s *Server) addNeeds(ctx context.Context, n *needs, p *publication, key string, pointer []byte) error {
	if p != nil {
		if overdue, err := s.isOverdue(ctx, p, n.now); overdue || err != nil {
			return err
		}
		if n.objects[stateKey(p.Stem)] = true; len(p.Snapshots) == 0 {
			return nil
		}
		newest := &p.sinceBase()[0]
		files, err := s.filesOfBase(ctx, newest)
		if n.add(p, files); !errors.Is(err, store.ErrNotFound) {
			return err
		}
	}
	// What is missing is lost, unless this node has been so slow that another has collected it.
	now, err := s.cfg.Catalog.Setting(ctx, key)
	if !bytes.Equal(now, pointer) {
		return cmp.Or(err, errOvertaken)
	}
	return nil
}

// needs is the objects of some publications.
type needs struct {
	now     table.Epoch
	objects map[string]bool
	// stems has those of the snapshots. It is false for a base that has lapsed.
	stems  map[string]bool
	oldest table.Epoch // of any base, or 0
}

// add takes a publication, with the files of its newest base.
func (n *needs) add(p *publication, files map[string]bool) {
	now := n.now
	for object := range files {
		n.objects[object] = true
	}
	for _, f := range p.Appended {
		n.objects[f.Object] = true
	}
	var next *base
	lapsed := false // An earlier base may share files with one that has lapsed, and so lapses too.
	for _, v := range slices.Backward(p.Snapshots[p.Lasting.oldestNeeded(p.Snapshots, now):]) {
		if v.Base != nil {
			replaced := next != nil && next.Epoch <= now
			lapsed = lapsed || replaced && p.Lasting.mustErase(v.Base.Holds, now)
			next, n.oldest = v.Base, earliest(n.oldest, v.Base.Epoch)
		}
		// An empty append has its parent's stem, and the parent comes after it here.
		if n.stems[v.Stem] = v.Base == nil || !lapsed; n.stems[v.Stem] {
			for _, file := range v.Files {
				n.objects[table.Prefix(p.Table)+file] = true
			}
		}
	}
}

func (n *needs) has(key string) bool {
	if epoch, _ := table.EpochOf(key); table.IsDeleteFileKey(key) { // These hold no values, and are named after no earlier epoch than their bases.
		return n.oldest != 0 && epoch >= n.oldest
	}
	stem, _, _ := strings.Cut(key, ".")
	whole, listed := n.stems[stem]
	hasBounds := strings.HasSuffix(key, manifestSuffix)
	return n.objects[key] || whole || listed && !hasBounds
}

// startsOnTime reports whether a stream may start inside a gap of so many milliseconds. It then begins with rows from up to that long before.
func (p *publication) startsOnTime(gap int64) bool {
	return p.Lasting != nil && gap <= p.Lasting.Every.Milliseconds()
}
