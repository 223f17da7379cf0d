package iceberg

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The published chain (lasting.go) is an Iceberg table that needs no node. Its publications are numbered, and each takes these steps:
//
//  1. Its objects are stored under new names, as a load's are.
//  2. Its pointer in the catalog is swapped. That decides which publication has the number.
//  3. metadata/vN.metadata.json is stored, and then N in metadata/version-hint.text.
//  4. An outside catalog is told, if there is one.
//
// Any node can finish the last two. The hint is replaced only by a higher one, so a node that was paused can't put it back.
// On a store without conditional PUTs it can, and the next round mends that.

const (
	hintFile, metadataFile = "version-hint.text", "v%d" + metadataSuffix
	// Between keptMetadata and twice as many metadata files stay. A reader that has one open finds the next by its number.
	keptMetadata = 16
	// firstHint gives all hints one length, within Java's int. An engine may ask for the hint's size and then for
	// that many bytes. If 9 became 10 in between it would read 1, and take the first snapshot for the newest.
	firstHint = 1_000_000_001
)

var (
	errOvertaken = errors.New("another node has published the table meanwhile, or this one took too long")
	errOutdated  = errors.New("its files must first be written anew in today's columns")
)

func metadataFolder(id table.ID) string { return table.PublishedFolder(id) + "/metadata/" }

func metadataKey(id table.ID, number int) string {
	return metadataFolder(id) + fmt.Sprintf(metadataFile, number)
}

// PublishedLocation returns the URL of a table's table.PublishedFolder.
func (s *Server) PublishedLocation(id table.ID) string { return s.url(table.PublishedFolder(id)) }

// PrepareRule must succeed before a table gets a rule.
func (s *Server) PrepareRule(ctx context.Context, id table.ID, rule table.Publishing) error {
	if least := 2 * s.cfg.EpochLength; rule.Every < least {
		return table.Invalidf("every must be at least two epochs, which is %s", least)
	}
	_, err := s.cfg.Catalog.SwapSetting(ctx, table.PublishedSetting(id), nil, []byte(table.NothingPublished))
	return err
}

// publishedPointer is the value of a table.PublishedSetting.
type publishedPointer struct {
	Number int    `json:"number,omitempty"`
	Stem   string `json:"stem,omitempty"` // or "" while nothing is published
	// Outside is the name under which the outside catalog may have the table.
	Outside string `json:"outside,omitempty"`
	// Failure says why the last rounds have failed. See failing.go.
	Failure string `json:"failure,omitempty"`
}

func (p publishedPointer) marshal() []byte {
	b, _ := json.Marshal(p) // only strings and numbers
	return b
}

// numberedMetadata is a metadata file of that chain. It leads back to its publication, should the catalog lose the pointer.
type numberedMetadata struct {
	tableMetadata
	Stem string `json:"turntable-stem"`
	// sealed is its spare. Earlier releases stored none.
	sealed
}

// published is how far that chain has got.
type published struct {
	publishedPointer
	id          table.ID
	stored      []byte       // the pointer as the catalog has it
	hint        int          // as the store has it, or 0
	publication *publication // or nil
	// adopted says that the store was ahead of the catalog, as after a restore. The table may have lost the version that it shows.
	adopted bool
	// isSpare says that the publication is a spare, which serves only as a parent. It may be older than Stem.
	isSpare bool
	damaged []string // the keys of the objects that should have had it
}

// isUnknown reports whether damage hides the newest publication.
func (p *published) isUnknown() bool {
	return len(p.damaged) > 0 && (p.publication == nil || p.publication.Stem != p.Stem)
}

// readHint returns a table's version hint, or 0 if that is missing or damaged. It has no checksum, so any but the expected one is read twice.
func (s *Server) readHint(ctx context.Context, id table.ID, expected int) (int, error) {
	key := metadataFolder(id) + hintFile
	body, err := s.cfg.Store.Get(ctx, key, 0, -1)
	if err == nil && string(body) != strconv.Itoa(expected) {
		body, err = store.ReadTwice(ctx, s.cfg.Store, key, 0, -1)
	}
	if err != nil && !archive.IsDamage(err) {
		return 0, err
	}
	hint, _ := strconv.Atoi(string(body))
	return hint, nil
}

// readStem returns the stem in a numbered metadata file.
func (s *Server) readStem(ctx context.Context, key string) (string, error) {
	return store.Read(ctx, s.cfg.Store, key, 0, -1, func(body []byte) (string, error) {
		var file struct {
			Stem string `json:"turntable-stem"` // as in numberedMetadata
		}
		if json.Unmarshal(body, &file) != nil || file.Stem == "" {
			return "", fmt.Errorf("%s: %w", key, store.ErrDamaged)
		}
		return file.Stem, nil
	})
}

func (s *Server) findPublished(ctx context.Context, id table.ID) (p published, err error) {
	if p, err = s.readPointer(ctx, id); p.stored == nil {
		return p, err
	}
	if p.hint, err = s.readHint(ctx, id, p.Number); err != nil {
		return p, err
	}
	// Only a metadata file shows that the store is ahead. Readers go on from the hint to the last number, so none may be left above it.
	if p.hint == 0 || p.hint > p.Number {
		numbers, err := s.metadataNumbers(ctx, id)
		if last := slices.Max(append(numbers, 0)); last > p.Number {
			p.Number, p.adopted = last, true
			p.Stem, err = s.readStem(ctx, metadataKey(id, last))
			err = p.noteLoss(metadataKey(id, last), err)
		}
		if err != nil {
			return p, err
		}
	}
	newest := p.Number
	if p.hint > p.Number { // A hint is replaced only by a higher one.
		p.Number, p.adopted = p.hint, true
	}
	if p.Stem == "" {
		return p, nil
	}
	if p.publication, err = s.recall(ctx, id, p.Stem); err == nil {
		s.seenPublished.Add(id, p.publication, 1)
	} else if err = p.noteLoss(stateKey(p.Stem), err); err == nil {
		err = s.findSpare(ctx, &p, newest)
	}
	return p, err
}

// Publish brings what is published of a table in line with its head and its rule.
func (s *Server) Publish(ctx context.Context, id table.ID) error {
	// The newest snapshots keep their files until others have taken their place.
	ctx, cancel := context.WithTimeout(store.WithPurpose(ctx, store.Freeing), publishTimeout)
	defer cancel()
	p, err := s.findPublished(ctx, id)
	if err != nil {
		return err
	}
	// Read after the pointer, so the head is at or past the version that was published.
	snap, err := s.cfg.Catalog.ReadID(catalog.Showing(ctx), id, 0)
	if err != nil {
		return err
	}
	if ruleOf(&snap.Root) == (table.Publishing{}) {
		return errors.Join(s.register(ctx, &p, ""), s.withdraw(ctx, &p), s.stopLasting(ctx, &snap))
	}
	if err = s.extendPublished(ctx, &p, &snap); err == nil {
		err = s.announce(ctx, &p)
	}
	unloaded := s.extendLoaded(ctx, &snap)
	if err == nil {
		err = s.register(ctx, &p, snap.Root.Name)
	}
	if err = errors.Join(err, unloaded); err != nil {
		return err
	}
	return s.setFailure(ctx, &p, "")
}

// extendPublished takes the first two steps, unless there is nothing new.
func (s *Server) extendPublished(ctx context.Context, p *published, snap *table.Snapshot) error {
	parent := p.publication
	if (p.adopted || p.isSpare) && parent != nil {
		if err := s.checkVersionKept(ctx, snap, path.Base(parent.Stem)); errors.Is(err, errLapsed) {
			parent = nil
		} else if err != nil {
			return err
		}
	}
	found, err := s.inspect(ctx, p, snap.Epoch)
	if err != nil {
		return err
	} else if found == moved {
		parent = nil
	}
	if !p.adopted && !p.isSpare && found == readable && parent.serves(snap.Head.Version, snap.Epoch) {
		return nil
	}
	release, err := s.publishing.Await(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	// All its ids are drawn, since a reader's place in the other chain must not be found in this one.
	d, err := s.draft(ctx, snap, parent, drawID(), drafting{published: true, mend: found == incomplete || p.isSpare})
	if err != nil {
		return err
	}
	if p.isUnknown() {
		for _, key := range p.damaged {
			d.doWithoutSealed(key)
		}
	}
	if err := d.upload(ctx); err != nil {
		return err
	}
	// No node is there to withhold such files from the engines that they mislead.
	if since := d.sinceBase(); since != nil && since[0].Base.Outdated && s.cfg.Renew != nil {
		s.cfg.Renew(p.id)
		return errOutdated
	}
	next := publishedPointer{max(p.Number+1, firstHint), d.Stem, p.Outside, p.Failure}
	if won, err := d.swapLasting(ctx, table.PublishedSetting(p.id), p.stored, next.marshal()); !won {
		return cmp.Or(err, errOvertaken)
	}
	p.publishedPointer, p.stored, p.publication, p.isSpare = next, next.marshal(), d.publication, false
	return nil
}

// extendLoaded gives the other chain this moment too, unless nothing has changed.
func (s *Server) extendLoaded(ctx context.Context, snap *table.Snapshot) error {
	p, _, err := s.current(ctx, snap.ID, snap.Epoch)
	if err != nil || p != nil && p.Version >= snap.Head.Version && p.listsAll(snap.Epoch) {
		return err
	}
	_, err = s.load(ctx, *snap, false)
	return err
}

// point swaps the pointer for one that brings in no new publication.
func (s *Server) point(ctx context.Context, p *published, next publishedPointer) error {
	if won, err := s.cfg.Catalog.SwapSetting(ctx, table.PublishedSetting(p.id), p.stored, next.marshal()); !won {
		return cmp.Or(err, errOvertaken)
	}
	p.publishedPointer, p.stored = next, next.marshal()
	return nil
}

// publishedMetadata is the same for every engine.
func (s *Server) publishedMetadata(p *publication) tableMetadata {
	m := s.unguardedMetadata(p)
	m.countOnlyAppendedFiles()
	m.guardOldest(p)
	return m
}

// unguardedMetadata shows a publication of the published chain, without what streams.go adds.
func (s *Server) unguardedMetadata(p *publication) tableMetadata {
	m, withheld := s.metadata(p.loosened()), map[int64]string{}
	for _, v := range p.Snapshots {
		if v.Outdated {
			withheld[v.ID] = s.url(v.Stem + withheldInfix + listSuffix)
		}
	}
	for i, v := range m.Snapshots {
		if list, ok := withheld[v.ID]; ok {
			m.Snapshots[i].ManifestList = list
		}
	}
	return m
}

// announce takes the third step, unless the hint shows that done.
func (s *Server) announce(ctx context.Context, p *published) error {
	if p.hint == p.Number {
		return nil
	}
	spare, err := s.seal(p.publication.spare())
	if err != nil {
		return err
	}
	body, err := json.Marshal(numberedMetadata{s.publishedMetadata(p.publication), p.Stem, spare})
	if err != nil {
		return err
	}
	s.puts.ReserveN(time.Now(), 2)
	if err := s.cfg.Store.Put(ctx, metadataKey(p.id, p.Number), body); err != nil {
		return err
	}
	isNoOlder := func(hint []byte) bool {
		number, _ := strconv.Atoi(string(hint))
		return number >= p.Number
	}
	key, hint := metadataFolder(p.id)+hintFile, []byte(strconv.Itoa(p.Number))
	err = s.cfg.Replace(ctx, key, hint, isNoOlder)
	// A plain PUT that comes late puts the hint back until the next publication. Without one it would stay behind for ever.
	if errors.Is(err, store.ErrNoConditions) || errors.Is(err, store.ErrDamaged) {
		err = s.cfg.Store.Put(ctx, key, hint)
	}
	if err != nil || p.Number%keptMetadata != 0 {
		return err
	}
	return s.deleteMetadata(ctx, p.id, p.Number-keptMetadata)
}

// metadataNumbers returns those of a table's metadata files.
func (s *Server) metadataNumbers(ctx context.Context, id table.ID) (numbers []int, _ error) {
	for o, err := range s.cfg.Store.List(ctx, metadataFolder(id), "") {
		if err != nil {
			return nil, err
		}
		var number int
		if _, err := fmt.Sscanf(path.Base(o.Key), metadataFile, &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, nil
}

// deleteMetadata deletes a table's metadata files up to a number.
func (s *Server) deleteMetadata(ctx context.Context, id table.ID, through int) error {
	numbers, err := s.metadataNumbers(ctx, id)
	if err != nil {
		return err
	}
	var keys []string
	for _, number := range numbers {
		if number <= through {
			keys = append(keys, metadataKey(id, number))
		}
	}
	return s.cfg.Store.Delete(ctx, keys)
}

// withdraw ends the published chain. Garbage collection then takes its files.
func (s *Server) withdraw(ctx context.Context, p *published) error {
	if p.Stem == "" && p.hint == 0 {
		return nil
	}
	if err := s.deleteMetadata(ctx, p.id, p.Number); err != nil {
		return err
	}
	if err := s.cfg.Store.Delete(ctx, []string{metadataFolder(p.id) + hintFile}); err != nil {
		return err
	}
	return s.point(ctx, p, publishedPointer{Number: p.Number, Outside: p.Outside})
}

// stopLasting lets the other chain die of age again.
func (s *Server) stopLasting(ctx context.Context, snap *table.Snapshot) error {
	pointer, err := s.cfg.Catalog.Setting(ctx, pointerKey(snap.ID))
	if strings.HasSuffix(string(pointer), lastingMark) && !snap.Root.Erased {
		_, err = s.load(ctx, *snap, false)
	}
	return err
}

// loadPublished answers a load through publishedBase. It publishes nothing.
func (s *Server) loadPublished(r *http.Request, t *table.Snapshot, name string) (loadResult, error) {
	if ruleOf(&t.Root) == (table.Publishing{}) {
		return loadResult{}, noSuch("Table", name+" (it is not published: see `turntable publish`)")
	}
	p, err := s.findPublished(r.Context(), t.ID)
	if err == nil && p.adopted { // The hint has probably just overtaken the pointer that was read.
		p, err = s.findPublished(r.Context(), t.ID)
	}
	if err == nil && (p.publication == nil || p.adopted || p.isSpare) {
		err = errors.New("the table is about to be published")
	}
	if err == nil {
		err = s.announce(r.Context(), &p) // ClickHouse reads that file.
	}
	if err != nil {
		return loadResult{}, err
	}
	result := loadResult{Location: s.url(metadataKey(t.ID, p.Number)), Config: map[string]string{}}
	if fromJava(r) {
		result.Metadata, result.Location = s.unguardedMetadata(p.publication), s.url(s.unnumberedCopy(r.Context(), &p, t.Epoch))
		err = s.guardTimes(r.Context(), &result.Metadata, p.publication, t.Epoch, anyVersion)
	} else if result.Metadata = s.publishedMetadata(p.publication); fromPyIceberg(r) {
		result.Metadata.addTwin(r, p.publication)
		err = s.withholdPassedNames(r.Context(), &result.Metadata, p.publication, t.Epoch)
	}
	if err != nil {
		return loadResult{}, err
	}
	err = s.vend(r, t.ID, name, p.Number, &result)
	return result, err
}

// unnumberedCopy returns the key of a copy of p's metadata file that any keys for the table open, but whose name no one can guess.
// Java's client keeps its first keys when it refreshes a table, and those open no later numbered file. Only its tables
// of metadata read the file, so if the store takes no copy, the load goes on with the numbered one.
func (s *Server) unnumberedCopy(ctx context.Context, p *published, now table.Epoch) string {
	key := fmt.Sprintf("%s%d-shown-%x%s", table.IcebergPrefix(p.id), now-now%notePeriod+notePeriod, table.Digest([]byte(p.Stem)), metadataSuffix)
	body, err := json.Marshal(s.publishedMetadata(p.publication))
	if err != nil || s.putOnce(ctx, key, body) != nil {
		return metadataKey(p.id, p.Number)
	}
	return key
}
