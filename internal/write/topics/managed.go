package topics

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// This file has what Kafka's admin requests do to topics. table/managed.go says what a managed topic's table is.
//
// Each request takes effect by one change of the stored topic, and a crash before or after that leaves nothing wrong:
//
//   - A new topic's table comes first. If it is left behind it is empty, and the next try takes it.
//   - A deleted topic's table is dropped as the second step of its move, which any node finishes.
//   - The retention rule follows the settings. No expiry goes by it before FollowSettings has compared the two.
//     While the table has no rule, the topic shows no retention.ms.

// The refusals that Kafka has codes for, besides ErrSetting.
var (
	ErrTaken      = errors.New("the topic already exists")
	ErrName       = errors.New("invalid topic")
	ErrPartitions = errors.New("invalid number of partitions")
	ErrUnmanaged  = errors.New("the topic was not made by Kafka's tools, which can only describe it. Use the turntable command")
)

// Request is one of Kafka's admin requests about one topic. After an error that is no refusal, it may be tried again.
type Request struct {
	Topic string
	// By is the name of the token.
	By string
	// OnlyCheck changes nothing.
	OnlyCheck bool
	// Stands is asked between reading the topic and storing it. It fails if the client has gone, or its token has.
	Stands func() error

	// sent says that an earlier try may have stored the change. dropping is the table that such a try has meant to drop.
	sent     bool
	dropping table.ID
	// superseded says that no earlier request's change can land any more.
	superseded bool
}

// Changed reports whether a request that has succeeded has stored anything.
func (q *Request) Changed() bool { return q.sent }

// beginningNow stands in for the revision that HTTP's clients send, so that a later request can supersede this one.
func (s *Service) beginningNow(ctx context.Context) context.Context {
	return table.WithStart(ctx, table.Start{Revision: s.config.Catalog.StartRevision()})
}

// swap is one try at that change.
func (s *Service) swap(ctx context.Context, q *Request, t catalog.Topic, forget map[string]catalog.Topic) error {
	if err := q.Stands(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.beginningNow(ctx), catalogWait)
	defer cancel()
	stored, err := s.config.Catalog.SwapTopic(ctx, q.Topic, t, forget)
	if q.sent = q.sent || stored || errors.Is(err, table.ErrOutcomeUnknown); err == nil && !stored {
		return fmt.Errorf("%w: topic %s has just been changed", table.ErrBusy, q.Topic)
	}
	return err
}

// settled returns all topics, once no move of the request's is under way.
func (s *Service) settled(ctx context.Context, q *Request, isNew bool) (*reading, error) {
	if err := checkName(q.Topic); err != nil {
		return nil, fmt.Errorf("%w: %v", ErrName, err) //nolint:errorlint // it must not decide the code
	}
	for range maxAttempts {
		all, err := s.read(ctx)
		if err != nil || all.ByName[q.Topic].Leaving == "" {
			return all, err
		} else if err := s.finishMove(ctx, q.By, q.Topic, all.ByName[q.Topic], isNew); err != nil {
			return nil, err
		}
	}
	return nil, fmt.Errorf("%w: topic %s is being changed by too many at once", table.ErrBusy, q.Topic)
}

// managed returns all topics, and the request's if it is a managed one.
func (s *Service) managed(ctx context.Context, q *Request) (*reading, catalog.Topic, error) {
	all, err := s.settled(ctx, q, false)
	if err != nil {
		return nil, catalog.Topic{}, err
	}
	t := all.ByName[q.Topic]
	if !t.IsManaged() {
		err = cmp.Or(s.checkExists(ctx, q.Topic, &t), ErrUnmanaged)
	}
	return all, t, err
}

// ManagedRoute is Route by a new copy of the topics, and fails unless the topic is a managed one.
func (s *Service) ManagedRoute(ctx context.Context, q *Request) (Route, error) {
	if _, _, err := s.managed(ctx, q); err != nil {
		return Route{}, err
	}
	route, err := s.Route(q.Topic)
	if err == nil && !table.IsManaged(route.Table) {
		err = ErrUnmanaged
	}
	return route, err
}

// checkExists returns ErrNotFound unless a topic is defined, or a table has its name.
func (s *Service) checkExists(ctx context.Context, name string, t *catalog.Topic) error {
	if t.Table != "" {
		return nil
	}
	snap, err := s.holderOf(ctx, leadsTo(name, t))
	if err == nil && snap.ID == 0 {
		return ErrNotFound
	}
	return err
}

// onceSafe returns a refusal that its client may take for success, once what it rests on would outlive the catalog.
func (s *Service) onceSafe(ctx context.Context, refusal error) error {
	return cmp.Or(s.config.AwaitSettings(ctx), refusal)
}

func checkPartitions(n int32) error {
	if n < 1 || n > table.MaxPartitions {
		return fmt.Errorf("%w: a topic has 1 to %d, not %d", ErrPartitions, table.MaxPartitions, n)
	}
	return nil
}

// Create makes a managed topic and its table.
func (s *Service) Create(ctx context.Context, q *Request, partitions int32, edits []Edit) (err error) {
	wanted := &catalog.Managed{Partitions: partitions}
	all, err := s.settled(ctx, q, false)
	if err != nil {
		return err
	} else if table.IsManaged(q.Topic) {
		return fmt.Errorf("%w: %v", ErrName, table.ErrManagedName) //nolint:errorlint // it must not decide the code
	}
	t, known := all.ByName[q.Topic]
	var refusal error
	wanted.Config, refusal = s.config.Limits.edited(nil, edits)
	root := table.ManagedRoot(q.Topic, wanted.Compacts())
	switch err := s.checkExists(ctx, q.Topic, &t); {
	case q.sent && t.Table == root.Name && t.Managed.Partitions == partitions && maps.Equal(t.Managed.Config, wanted.Config):
		return s.finishCreating(ctx, q, root.Name, false)
	case err == nil:
		return s.onceSafe(ctx, ErrTaken)
	case !errors.Is(err, ErrNotFound):
		return err
	}
	if other, _ := all.Managing(root.Name); other != "" {
		return fmt.Errorf("%w: its table would have the name of that of the topic %s", ErrName, other)
	}
	err = cmp.Or(checkPartitions(partitions), refusal, s.config.Alterer.Catalog.RequireFormat(ctx, table.FormatManaged, "topics that Kafka's tools create"))
	if err != nil {
		return err
	}
	next, forget, err := redefined(all.ByName, Topic{Name: q.Topic, Table: root.Name})
	if err != nil || q.OnlyCheck {
		return err
	} else if wanted.Table, err = s.createTable(ctx, q, root, wanted); err != nil {
		return err
	}
	next.Managed = wanted
	if err := s.swap(ctx, q, next, forget); err != nil {
		return err
	}
	return s.finishCreating(ctx, q, root.Name, !known && next.Shift == 0)
}

func (s *Service) createTable(ctx context.Context, q *Request, root table.Root, wanted *catalog.Managed) (table.ID, error) {
	creating, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	if _, err := s.config.Catalog.CreateRoot(creating, root); err != nil && !errors.Is(err, table.ErrExists) {
		return 0, err
	}
	snap, err := s.readTable(ctx, root.Name)
	if err != nil {
		return 0, err
	} else if snap.Head.Position() > 0 {
		return 0, s.refuseOldRecords(ctx, root.Name)
	} else if err := s.config.Alterer.Created(ctx, root.Name); err != nil {
		return 0, err
	}
	if wanted.Keep() != snap.Root.Retention.Keep {
		_, err = s.alter(ctx, q.By, root.Name, func(now *table.Snapshot) (table.Change, error) { return ruleFor(&now.Root, wanted), nil })
	}
	if errors.Is(err, table.ErrInvalid) {
		err = fmt.Errorf("%w: another request has just made topic %s", table.ErrBusy, q.Topic)
	}
	return snap.ID, err
}

// refuseOldRecords is for a table that has records, although no topic led to it when the request began.
func (s *Service) refuseOldRecords(ctx context.Context, tableName string) error {
	all, err := s.read(ctx)
	if err != nil {
		return err
	} else if topic, _ := all.Managing(tableName); topic != "" {
		return s.onceSafe(ctx, ErrTaken)
	}
	return table.Invalidf("the table %s still has the records of a former topic of this name. Drop it, or bring that topic back with turntable topic set", tableName)
}

func (s *Service) finishCreating(ctx context.Context, q *Request, tableName string, isNew bool) error {
	if _, err := s.settled(ctx, q, isNew); err != nil {
		return err
	}
	return cmp.Or(s.FollowSettings(ctx, q.By, tableName), s.config.AwaitSettings(ctx))
}

// Drop deletes a managed topic, and drops its table.
func (s *Service) Drop(ctx context.Context, q *Request) error {
	all, t, err := s.managed(ctx, q)
	switch {
	case errors.Is(err, ErrName):
		return ErrNotFound
	case q.sent && all != nil: // If there is a topic now, it may be a later one.
		if t.IsManaged() && t.Managed.Table == q.dropping {
			break
		}
		return s.config.AwaitSettings(ctx)
	case errors.Is(err, ErrNotFound):
		return s.onceSafe(ctx, err)
	case err != nil:
		return err
	}
	next, _, _ := redefined(all.ByName, Topic{Name: q.Topic}) // It needs no room.
	next.Managed, q.dropping = new(*t.Managed), t.Managed.Table
	next.Managed.Drops = true
	if err := s.swap(ctx, q, next, nil); err != nil {
		return err
	} else if _, err := s.settled(ctx, q, false); err != nil {
		return err
	}
	return s.config.AwaitSettings(ctx)
}

// leave is the second step of a topic's move.
func leave(t *catalog.Topic, left *table.Snapshot) (table.Change, error) {
	if t.Table == "" && t.Managed != nil && t.Managed.Drops && t.Managed.Table == left.ID {
		return alter.Drop(left)
	}
	return alter.Edit(&left.Root, nil), nil
}

// Grow gives a managed topic more partitions.
func (s *Service) Grow(ctx context.Context, q *Request, partitions int32) error {
	_, t, err := s.managed(ctx, q)
	switch {
	case errors.Is(err, ErrUnmanaged):
		return fmt.Errorf("%w: %v", ErrPartitions, err) //nolint:errorlint // it must not decide the code
	case err != nil:
		return err
	case q.sent && t.Managed.Partitions >= partitions:
		return s.config.AwaitSettings(ctx)
	case t.Managed.Partitions >= partitions:
		return s.onceSafe(ctx, fmt.Errorf("%w: the topic has %d already, and can only get more", ErrPartitions, t.Managed.Partitions))
	}
	if err := checkPartitions(partitions); err != nil || q.OnlyCheck {
		return err
	}
	t.Managed = new(*t.Managed)
	t.Managed.Partitions = partitions
	if err := s.swap(ctx, q, t, nil); err != nil {
		return err
	}
	return cmp.Or(s.Refresh(ctx), s.config.AwaitSettings(ctx))
}

// Configure changes a managed topic's settings. With replace, those that it does not name go back to their defaults.
func (s *Service) Configure(ctx context.Context, q *Request, edits []Edit, replace bool) error {
	_, t, err := s.managed(ctx, q)
	if err != nil {
		return err
	}
	old, wanted := t.Managed, *t.Managed
	if replace {
		wanted.Config = nil
	}
	if wanted.Config, err = s.config.Limits.edited(wanted.Config, edits); err != nil {
		return err
	} else if wanted.Compacts() != old.Compacts() {
		return refuseSetting(catalog.CleanupPolicy, "a topic can't gain or lose compact, since its table has a key or has none. Make a new topic")
	} else if q.OnlyCheck {
		return nil
	}
	wasOff, err := s.isRuleOff(ctx, &t)
	if err != nil {
		return err
	}
	if t.Managed = &wanted; !maps.Equal(wanted.Config, old.Config) {
		err = s.swap(ctx, q, t, nil)
	} else if !q.superseded { // A shorter retention that has timed out could otherwise land after this has been answered.
		if err := s.supersede(s.beginningNow(ctx), q.Topic); err != nil {
			return err
		}
		q.superseded = true
		return s.Configure(ctx, q, edits, replace)
	}
	// A request about something else must not turn on a rule that is off, and which its sender has not been shown.
	names := func(setting string) bool {
		return slices.ContainsFunc(edits, func(e Edit) bool { return e.Name == setting })
	}
	if err == nil && (replace || names(catalog.RetentionMs) || names(catalog.CleanupPolicy) && !wasOff) {
		err = s.FollowSettings(ctx, q.By, t.Table)
	}
	if err != nil {
		return err
	}
	return s.config.AwaitSettings(ctx)
}

// isRuleOff reports whether a managed topic has a retention that takes no records, since its table has no rule.
// A restore leaves it so, and so does a crash in the middle of Configure. Any other rule is mended before it takes a record.
func (s *Service) isRuleOff(ctx context.Context, t *catalog.Topic) (bool, error) {
	if t.Managed.Keep() == 0 {
		return false, nil
	}
	snap, err := s.holderOf(ctx, t.Table)
	return snap.Root.Retention.IsZero(), err
}

// FollowSettings gives a managed topic's table the retention rule that the topic has now. A rule that is right already makes no version,
// since that would end a hold on expiry, and MirrorMaker sends all settings again and again.
func (s *Service) FollowSettings(ctx context.Context, by, tableName string) error {
	for range maxAttempts {
		var change table.Change
		_, err := s.alter(ctx, by, tableName, func(now *table.Snapshot) (table.Change, error) {
			all, err := s.read(ctx)
			if change = (table.Change{}); err != nil {
				return change, err
			} else if topic, managed := all.Managing(tableName); topic != "" {
				change = ruleFor(&now.Root, managed)
			}
			return change, nil
		})
		if overtaken := errors.Is(err, table.ErrInvalid); change.Kind == 0 || err != nil && !overtaken {
			return err
		}
	}
	return fmt.Errorf("%w: the settings of the topic of %s keep changing", table.ErrBusy, tableName)
}

// ruleFor returns the zero Change if the table has that rule.
func ruleFor(root *table.Root, m *catalog.Managed) table.Change {
	if root.Retention.Keep == m.Keep() {
		return table.Change{}
	}
	change := table.Change{Kind: table.SetRetention, Rules: root.Rules + 1}
	if m.Keep() > 0 {
		change.Retention = table.Retention{Field: root.Schema[root.Schema.Index(table.ArrivedColumn)].ID, Keep: m.Keep()}
	}
	return change
}

// Settings returns those of any topic. One that is not managed shows its table's key as compaction, and its rule as retention.ms.
func (s *Service) Settings(ctx context.Context, q *Request) ([]Setting, error) {
	all, err := s.settled(ctx, q, false)
	if err != nil {
		return nil, err
	}
	t := all.ByName[q.Topic]
	if t.IsManaged() {
		config := maps.Clone(t.Managed.Config)
		isOff, err := s.isRuleOff(ctx, &t)
		if isOff {
			delete(config, catalog.RetentionMs)
		}
		return s.config.Limits.withDefaults(config), err
	}
	snap, err := s.holderOf(ctx, leadsTo(q.Topic, &t))
	if err == nil && t.Table == "" && snap.ID == 0 {
		return nil, ErrNotFound
	}
	own, keep := map[string]string{}, snap.Root.Retention.Keep
	if keep > 0 {
		own[catalog.RetentionMs] = strconv.FormatInt(keep.Milliseconds(), 10)
	}
	if snap.Root.Keyed && keep > 0 {
		own[catalog.CleanupPolicy] = "compact,delete"
	} else if snap.Root.Keyed {
		own[catalog.CleanupPolicy] = "compact"
	}
	return s.config.Limits.withDefaults(own), err
}

// checkSet says why a definition can't replace the stored one, if either has to do with a managed topic.
// Such a topic can only be deleted, and then be defined again as it was.
func (s *Service) checkSet(ctx context.Context, wanted Topic, t *catalog.Topic) error {
	switch {
	case wanted.Table == "":
		return nil
	case table.IsManaged(wanted.Name):
		return table.ErrManagedName
	case t.IsManaged() && wanted.Table != t.Table:
		return table.Invalidf("Kafka's tools have made the topic %s, and it can't lead to another table. Delete it first", wanted.Name)
	case !table.IsManaged(wanted.Table) && wanted.Partitions == 0 && len(wanted.Config) == 0:
		return nil
	}
	snap, err := s.holderOf(ctx, wanted.Table)
	if err != nil {
		return err
	} else if t.Managed == nil || t.Managed.Table != snap.ID || wanted.Evolve || wanted.Envelope != "" {
		return table.Invalidf("only a topic that Kafka's tools have made has partitions and a config. Its table takes no other topic, and neither evolves nor has an envelope")
	}
	samePartitions := wanted.Partitions == 0 || wanted.Partitions == t.Managed.Partitions
	if sameConfig := wanted.Config == nil || maps.Equal(wanted.Config, t.Managed.Config); !samePartitions || !sameConfig {
		return table.Invalidf("a topic's partitions and config are changed with kafka-topics and kafka-configs")
	}
	return nil
}
