package topics

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// MaxTopics counts the deleted ones too, of which the oldest makes room.
	MaxTopics = 10_000
	// maxFormer bounds the tables that one topic remembers having left.
	maxFormer = 16
	// maxAttempts bounds how often a change is made anew because another has overtaken it.
	maxAttempts = 32
	// abandonedAfter is when other nodes finish a move. Doing so early would cost only a needless version.
	abandonedAfter = 5 * time.Second
)

// Topic is what a user has defined.
type Topic struct {
	Name   string `json:"name"`
	Table  string `json:"table"`
	Evolve bool   `json:"evolve"`
	// Envelope is Debezium, or else empty.
	Envelope string `json:"envelope,omitempty"`
	// SourceTable names the table that Debezium's events come from, if the topic's name does not.
	SourceTable string `json:"source_table,omitempty"`
	// Keys is a framed.Spelling.
	Keys string `json:"keys,omitempty"`
	// Only a managed topic has Partitions, and the Config that is not at its defaults.
	Partitions int32             `json:"partitions,omitempty"`
	Config     map[string]string `json:"config,omitempty"`
}

func defined(name string, t *catalog.Topic) Topic {
	topic := Topic{Name: name, Table: t.Table, Evolve: t.Evolve, Envelope: t.Envelope, SourceTable: t.SourceTable, Keys: t.Keys}
	if t.IsManaged() {
		topic.Partitions, topic.Config = t.Managed.Partitions, t.Managed.Config
	}
	return topic
}

// isStoredIn leaves out what only Kafka's tools set.
func (w *Topic) isStoredIn(t *catalog.Topic) bool {
	return w.Table == t.Table && w.Evolve == t.Evolve && w.Envelope == t.Envelope && w.SourceTable == t.SourceTable && w.Keys == t.Keys
}

// List returns them in the order of their names.
func (s *Service) List(ctx context.Context) ([]Topic, error) {
	all, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	topics := []Topic{}
	for _, name := range slices.Sorted(maps.Keys(all.ByName)) {
		if t := all.ByName[name]; t.Table != "" {
			topics = append(topics, defined(name, &t))
		}
	}
	return topics, nil
}

// Get returns one.
func (s *Service) Get(ctx context.Context, name string) (Topic, error) {
	all, err := s.read(ctx)
	if err = cmp.Or(checkName(name), err); err != nil {
		return Topic{}, err
	}
	t := all.ByName[name]
	if t.Table == "" {
		return Topic{}, ErrNotFound
	}
	return defined(name, &t), nil
}

// Set defines a topic, whose Table must be canonical, in the name of the token by. It is safe to repeat.
func (s *Service) Set(ctx context.Context, by string, t Topic) (existed bool, _ error) {
	if refusal := s.check(ctx, t); errors.Is(refusal, table.ErrUnavailable) {
		return false, refusal
	} else if refusal != nil {
		return false, cmp.Or(s.supersede(ctx, t.Name), refusal)
	}
	return s.change(ctx, by, t)
}

// supersede must succeed before a request is answered that has stored nothing, or an earlier one could land afterwards.
func (s *Service) supersede(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	_, err := s.config.Catalog.Supersede(ctx, catalog.AboutTopic(name))
	return err
}

func (s *Service) check(ctx context.Context, t Topic) error {
	if err := cmp.Or(table.CheckName(t.Table), checkKeys(t)); err != nil {
		return err
	}
	if err := s.checkEnvelope(ctx, t); err != nil {
		return err
	}
	if all, err := s.read(ctx); err != nil {
		return err
	} else if err := s.checkSet(ctx, t, new(all.ByName[t.Name])); err != nil {
		return err
	}
	if !t.Evolve || t.Envelope != "" { // A misspelt name would otherwise show only as producers that wait.
		if snap, err := s.readTable(ctx, t.Table); err != nil {
			return err
		} else if t.Envelope != "" && !snap.Root.Keyed {
			return table.Invalidf("Debezium's events need a table with a key, and %s has none", t.Table)
		}
	}
	return nil
}

// Delete leaves the table as it is.
func (s *Service) Delete(ctx context.Context, by, name string) error {
	existed, err := s.change(ctx, by, Topic{Name: name})
	if err == nil && !existed {
		return ErrNotFound
	}
	return err
}

func (s *Service) change(ctx context.Context, by string, wanted Topic) (existed bool, err error) {
	if err := checkName(wanted.Name); err != nil {
		return false, err
	}
	stored, superseded, known := false, false, false
	for attempt := 0; err == nil; attempt++ {
		var all *reading
		if all, err = s.read(ctx); err != nil {
			break
		}
		t := all.ByName[wanted.Name]
		if !stored {
			_, known = all.ByName[wanted.Name]
			existed = t.Table != ""
		}
		switch asWanted := wanted.isStoredIn(&t); {
		case attempt == maxAttempts:
			err = fmt.Errorf("%w: topic %s is being changed by too many at once", table.ErrBusy, wanted.Name)
		case t.Leaving != "":
			err = s.finishMove(ctx, by, wanted.Name, t, !known && t.Shift == 0)
		case asWanted && !stored && !superseded:
			superseded, err = true, s.supersede(ctx, wanted.Name)
		case stored || asWanted:
			return existed, s.config.AwaitSettings(ctx)
		default:
			stored, err = s.store(ctx, all.ByName, wanted)
		}
	}
	if stored {
		err = fmt.Errorf("%w: the topic has begun to move: %v", table.ErrOutcomeUnknown, err) //nolint:errorlint // the cause must not decide the status
	}
	return existed, err
}

// store is the first step of a move, and all of any other change.
func (s *Service) store(ctx context.Context, all map[string]catalog.Topic, wanted Topic) (bool, error) {
	t, forget, err := redefined(all, wanted)
	if err = cmp.Or(err, s.checkSet(ctx, wanted, new(all[wanted.Name]))); err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	return s.config.Catalog.SwapTopic(ctx, wanted.Name, t, forget)
}

// redefined returns what that step stores, and the deleted topic that must make room for it, if any.
func redefined(all map[string]catalog.Topic, wanted Topic) (_ catalog.Topic, forget map[string]catalog.Topic, _ error) {
	t, known := all[wanted.Name]
	if t.Managed != nil {
		t.Managed = new(*t.Managed)
		t.Managed.Drops = false // If its table is there, it has been brought back.
	}
	if !known && len(all) >= MaxTopics {
		if forget = oldestDeleted(all); forget == nil {
			return t, nil, table.Invalidf("a cluster may have %d topics", MaxTopics)
		}
		t.Floor = highestShift(all)
	}
	from := leadsTo(wanted.Name, &t)
	t.Table, t.Evolve, t.Envelope, t.SourceTable, t.Changed = wanted.Table, wanted.Evolve, wanted.Envelope, wanted.SourceTable, time.Now().UTC()
	if t.Keys == string(framed.None) { // No record has been held to its key, so any may be miskeyed.
		t.Miskeyed = cmp.Or(t.Miskeyed, catalog.MiskeyedFenced)
	}
	t.Keys = wanted.Keys
	switch {
	case from == leadsTo(wanted.Name, &t):
		t.Deleted = nil
	case from == "" && t.Deleted != nil:
		t.Leaving = t.Deleted.Table
	default:
		t.Leaving = from
	}
	if !known && from != leadsTo(wanted.Name, &t) {
		t.Shift = t.Floor // It may have had offsets before it was forgotten.
	}
	return t, forget, nil
}

func oldestDeleted(all map[string]catalog.Topic) (one map[string]catalog.Topic) {
	var oldest time.Time
	for name, t := range all {
		isInUse := t.Miskeyed != "" && leadsTo(name, &t) != "" // To forget the mark would let its tombstones in.
		if deleted := t.Table == "" && t.Leaving == "" && !isInUse; deleted && (one == nil || t.Changed.Before(oldest)) {
			one, oldest = map[string]catalog.Topic{name: t}, t.Changed
		}
	}
	return one
}

// finishMove takes the second and the third step. If another node is quicker with the third, that is as good.
func (s *Service) finishMove(ctx context.Context, by, name string, t catalog.Topic, isNew bool) error {
	ctx = table.WithStart(ctx, table.Start{}) // These steps are right whenever they come.
	left, err := s.alter(ctx, by, t.Leaving, func(snap *table.Snapshot) (table.Change, error) { return leave(&t, snap) })
	if errors.Is(err, table.ErrNotFound) {
		left.ID = 0 // A drop or a rename has raised the generation too.
	} else if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	namesakes, err := s.config.Catalog.Tenures(ctx, t.Leaving)
	if err != nil {
		return err
	}
	if left.ID != 0 {
		namesakes.Tables[left.ID] = s.config.Epoch()
	}
	t.Former = t.Former.With(namesakes).Newest(maxFormer)
	if err := s.noteShifts(ctx, &t, namesakes); err != nil {
		return err
	} else if err := s.renumber(ctx, name, &t, namesakes, isNew); err != nil {
		return err
	}
	t.Leaving = ""
	_, err = s.config.Catalog.SwapTopic(ctx, name, t, nil)
	return err
}

// finishIfAbandoned does not wait. A change that seems to lie in the future counts as old, so that a wrong clock holds up nothing.
func (s *Service) finishIfAbandoned(name string, t catalog.Topic) {
	if time.Since(t.Changed).Abs() < abandonedAfter || !s.finishing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.finishing.Store(false)
		if all, err := s.read(s.ctx); err == nil && all.ByName[name].Leaving != "" && s.finishMove(s.ctx, "", name, all.ByName[name], false) == nil {
			_ = s.config.AwaitSettings(s.ctx) // The log also catches up by itself.
		}
	}()
}
