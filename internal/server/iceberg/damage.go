package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// What this package stores can be made again, except for the past of a lasting chain (lasting.go). This file notices when it must be.
// A draft does without a damaged part of such a past only once it has shown that the object is damaged, and not just the store's answers.

// sealed is a publication in its stored form. A store may keep no checksums, and one wrong bit can give an engine wrong rows.
type sealed struct {
	Publication json.RawMessage `json:"turntable"`
	// Earlier releases stored neither of these. Store is the URL with which the paths in its manifests begin.
	Checksum *uint32 `json:"turntable-checksum,omitempty"`
	Store    string  `json:"turntable-store,omitempty"`
}

func (s *Server) seal(p *publication) (sealed, error) {
	b, err := json.Marshal(p)
	return sealed{b, new(table.Checksum(b)), s.url("")}, err
}

// readSealed returns the publication in an object. One from before the store was moved counts as damaged.
func (s *Server) readSealed(ctx context.Context, key string) (*publication, error) {
	return store.Read(ctx, s.cfg.Store, key, 0, -1, func(file []byte) (*publication, error) {
		if p := s.unseal(file); p != nil {
			return p, nil
		}
		return nil, fmt.Errorf("%s: %w, or the store has moved", key, store.ErrDamaged)
	})
}

// unseal returns nil if a metadata file is damaged, or is from before the store was moved.
func (s *Server) unseal(file []byte) (p *publication) {
	var stored sealed
	if json.Unmarshal(file, &stored) != nil || json.Unmarshal(stored.Publication, &p) != nil {
		return nil
	}
	if stored.Checksum != nil && (*stored.Checksum != table.Checksum(stored.Publication) || stored.Store != s.url("")) {
		return nil
	}
	if p != nil && p.Lasting != nil {
		p.Lasting.timeIsUp = s.cfg.MustErase
	}
	return p
}

// spare returns the copy of p for its numbered metadata file. That file outlives erasure, so the copy has no bounds, which are values.
func (p *publication) spare() *publication {
	spare := *p
	spare.Appended = slices.Clone(p.Appended)
	for i := range spare.Appended {
		f := &spare.Appended[i]
		f.Columns = slices.Clone(f.Columns)
		for j := range f.Columns {
			f.Columns[j].Lower, f.Columns[j].Upper = nil, nil
		}
	}
	return &spare
}

// findSpare gives p the publication in a numbered metadata file, since its own is missing or damaged.
// If the newest file is missing, no reader has been shown that publication, and the one before will do.
func (s *Server) findSpare(ctx context.Context, p *published, newest int) error {
	key := metadataKey(p.id, newest)
	spare, err := s.readSealed(ctx, key)
	if errors.Is(err, store.ErrNotFound) {
		key = metadataKey(p.id, newest-1)
		spare, err = s.readSealed(ctx, key)
	}
	if err != nil {
		return p.noteLoss(key, err)
	}
	snap, err := s.cfg.Catalog.ReadID(ctx, p.id, noTail)
	if errors.Is(err, table.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	// Garbage collection has then taken its state on purpose, and its files too.
	if overdue, err := s.isOverdue(ctx, spare, table.Epoch(servable(snap.Epoch))); overdue || err != nil {
		return err
	}
	p.publication, p.isSpare = spare, true
	return nil
}

// noteLoss takes the error of a read of an object with a publication, and returns it unless that is missing or damaged.
func (p *published) noteLoss(key string, err error) error {
	if errors.Is(err, store.ErrDamaged) {
		p.damaged = append(p.damaged, key)
	} else if !errors.Is(err, store.ErrNotFound) {
		return err
	}
	return nil
}

var errDamagedAnswers = errors.New("the store has given damaged answers for sound objects")

// doWithoutSealed notes that the draft goes on without the publication in an object.
func (d *draft) doWithoutSealed(key string) {
	d.givenUp = append(d.givenUp, func(ctx context.Context) error {
		_, err := d.server.readSealed(ctx, key)
		return err
	})
}

// confirmDamage follows the upload. It fails unless the store gives a sound answer for the draft's own state, and after that still none for what is given up.
func (d *draft) confirmDamage(ctx context.Context) error {
	if len(d.givenUp) == 0 {
		return nil
	}
	own := stateKey(d.Stem)
	if body, err := d.server.cfg.Store.Get(ctx, own, 0, -1); err != nil || !bytes.Equal(body, d.objects[own]) {
		return cmp.Or(err, errDamagedAnswers)
	}
	for _, read := range d.givenUp {
		if err := read(ctx); !archive.IsDamage(err) {
			return cmp.Or(err, errDamagedAnswers)
		}
	}
	return nil
}

// NeedsOrMends is Needs, but publishes the table anew if damage hides the answer. Erasure can't wait for the rule's next time,
// and the node that publishes may not notice, since it has the state in memory.
func (s *Server) NeedsOrMends(ctx context.Context, id table.ID, now table.Epoch) (func(key string) bool, error) {
	needed, err := s.Needs(ctx, id, now)
	if !errors.Is(err, store.ErrDamaged) {
		return needed, err
	}
	s.inspected.Remove(id)
	failed := errors.Join(s.Publish(ctx, id), s.renewLoaded(ctx, id)) // It may be only an outside catalog that fails.
	if needed, err = s.Needs(ctx, id, now); err != nil {
		return nil, errors.Join(err, failed)
	}
	return needed, nil
}

// renewLoaded gives a published table's chain on /iceberg a new base, if its last has aged.
func (s *Server) renewLoaded(ctx context.Context, id table.ID) error {
	snap, err := s.cfg.Catalog.ReadID(catalog.Showing(ctx), id, 0)
	if err == nil && ruleOf(&snap.Root) != (table.Publishing{}) {
		_, err = s.load(store.WithPurpose(ctx, store.Freeing), snap, false)
	}
	return err
}

// rememberedInspections counts tables. A node that publishes more looks at them in every round.
const rememberedInspections = 1 << 14

// condition is what a look at the objects of a published snapshot has found.
type condition uint8

const (
	readable   condition = iota
	incomplete           // A new base mends that.
	moved                // No snapshot so far can be read.
)

// inspect looks at the newest published snapshot, which no other follows while its table rests.
// It does so about as often as a base of the other chain is replaced.
func (s *Server) inspect(ctx context.Context, p *published, now table.Epoch) (condition, error) {
	if last, ok := s.inspected.Get(p.id); p.publication == nil || len(p.publication.Snapshots) == 0 || ok && young(now).admits(last) {
		return readable, nil
	}
	since := p.publication.sinceBase()
	files, err := s.filesOfBase(ctx, &since[0])
	if archive.IsDamage(err) {
		return incomplete, nil
	} else if err != nil {
		return readable, err
	}
	for _, f := range p.publication.Appended {
		files[f.Object] = true
	}
	newest := &since[len(since)-1]
	lengths := map[string]int64{newest.list(false): -1} // to ask for
	if len(p.publication.Appended) > 0 {
		lengths[newest.Stem+manifestSuffix] = -1
	}
	if p.hint == p.Number {
		lengths[metadataKey(p.id, p.Number)] = 0
	}
	for key := range files {
		if !strings.HasPrefix(key, table.Prefix(p.id)) {
			return moved, nil
		} else if strings.HasPrefix(key, table.IcebergPrefix(p.id)) { // The others are the table's own.
			lengths[key] = 0
		}
	}
	for key, length := range lengths {
		if _, err := s.cfg.Store.Get(ctx, key, 0, length); archive.IsDamage(err) {
			return incomplete, nil
		} else if err != nil {
			return readable, err
		}
	}
	s.inspected.Add(p.id, now, 1)
	return readable, nil
}
