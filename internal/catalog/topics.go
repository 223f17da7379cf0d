package catalog

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// This file is what package topics needs of the catalog.

const (
	topicPrefix = settingPrefix + "topic/"
	// topicsChangedKey is written with every topic. Only its revision matters.
	topicsChangedKey = Prefix + "topics-changed"
)

// Topic is stored as JSON. One that has been deleted stays, without a Table, for the sake of Former.
type Topic struct {
	Table    string `json:"table,omitempty"`
	Evolve   bool   `json:"evolve,omitempty"`
	Envelope string `json:"envelope,omitempty"`
	// SourceTable and Producer need table.FormatProducerSources. Producer is the table.Source of the latest that has sent Debezium's events.
	SourceTable string `json:"source_table,omitempty"`
	Producer    []byte `json:"producer,omitempty"`
	// Managed stays when the topic is deleted, for as long as that may be defined again as it was.
	Managed *Managed `json:"managed,omitempty"`
	// Leaving is the table that the topic led to before, for as long as its batches may still land there.
	Leaving string    `json:"leaving,omitempty"`
	Changed time.Time `json:"changed"`
	// Former has the tables that it has left.
	Former Tenures `json:"former,omitzero"`
	// Shift is added to its table's offsets, which takes them past those that it had in the former ones.
	Shift int64 `json:"shift,omitempty"`

	// The rest only refines what clients are told. Earlier releases drop it, and still give out no offset twice.

	// FormerShifts has the shifts under which batches landed in the Former tables, oldest first.
	FormerShifts []FormerShift `json:"former_shifts,omitempty"`
	// Arrived is the offset, without Shift, at which its table, or else the name's last one, ended when the topic came from another.
	Arrived int64 `json:"arrived,omitempty"`
	// Deleted lets a topic that is defined again go on as it was.
	Deleted *Deletion `json:"deleted,omitempty"`
	// Floor is at least the Shift of the deleted topic whose room it has taken.
	Floor int64 `json:"floor,omitempty"`

	// Keys is the framed.Spelling that an admin has stated. Miskeyed says that a record's key has named another row than its value.
	// These need no format. A release from before them reads keys in its own way whatever is stored, and drops them if it stores the topic.
	// Plain keys are then refused until Keys is set again, and the next such record sets Miskeyed.
	Keys     string    `json:"keys,omitempty"`
	Miskeyed Miskeying `json:"miskeyed,omitempty"`

	revision int64 // 0 if it is not stored
}

// Miskeying is a step of topics.Service.NoteMiskeyed.
type Miskeying string

// After MiskeyedFenced, no tombstone of the topic can land.
const (
	MiskeyedSeen   Miskeying = "seen"
	MiskeyedFenced Miskeying = "fenced"
)

// IsManaged reports whether Kafka's tools have made the topic, and it has not been deleted.
func (t *Topic) IsManaged() bool { return t.Managed != nil && table.IsManaged(t.Table) }

// FormerShift is a topic's Shift for the versions of a table up to Through.
type FormerShift struct {
	Table   table.ID `json:"table"`
	Through uint64   `json:"through"`
	Shift   int64    `json:"shift,omitempty"`
}

// Deletion is a topic's Table, Shift and Arrived from before it was deleted.
type Deletion struct {
	Table   string `json:"table"`
	Shift   int64  `json:"shift,omitempty"`
	Arrived int64  `json:"arrived,omitempty"`
}

// Has reports whether a table is among them.
func (t Tenures) Has(id table.ID) bool {
	_, has := t.Tables[id]
	return has
}

// Topics is all of them at one moment.
type Topics struct {
	ByName   map[string]Topic
	revision int64
}

// LeadTo reports whether any of them leads to a table's name, or may go on there as it was.
func (all *Topics) LeadTo(name string) bool {
	for own, t := range all.ByName {
		if cmp.Or(t.Table, table.CanonicalName(own)) == name || t.Leaving == name || t.Deleted != nil && t.Deleted.Table == name {
			return true
		}
	}
	return false
}

func writtenAt(key string, revision int64) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

// Topics returns known, which may be zero, if that is still true. That costs the catalog one comparison.
func (c *Client) Topics(ctx context.Context, known *Topics) (*Topics, error) {
	unchanged := writtenAt(topicsChangedKey, -1)
	if known.ByName != nil {
		unchanged = writtenAt(topicsChangedKey, known.revision)
	}
	resp, err := c.retry(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Failure: []*pb.RequestOp{get(topicsChangedKey), getAll(topicPrefix)}})
	if err != nil || resp.Succeeded {
		return known, err
	}
	all := &Topics{ByName: map[string]Topic{}, revision: lastChange(resp, 0)}
	for _, kv := range found(resp, 1) {
		name, topic := string(kv.Key[len(topicPrefix):]), Topic{revision: kv.ModRevision}
		if err := json.Unmarshal(kv.Value, &topic); err != nil {
			return nil, damaged("topic "+name, err)
		}
		all.ByName[name] = topic
	}
	return all, nil
}

// SwapTopic stores a changed copy of a topic, unless another change has come first. It also removes the topics in forget, on the same terms.
func (c *Client) SwapTopic(ctx context.Context, name string, topic Topic, forget map[string]Topic) (bool, error) {
	stored, err := json.Marshal(topic)
	if err == nil && topic.revision == 0 {
		err = c.CheckRoom(ctx)
	}
	if err != nil {
		return false, err
	} else if c.beganBeforeRestore(ctx) {
		return false, table.ErrOvertaken
	}
	key, subject := topicPrefix+name, string(AboutTopic(name))
	req := &pb.TxnRequest{
		Compare: append(slices.Concat(notWrittenSinceStart(ctx, key), notWrittenSinceStart(ctx, subject), notTooLate(ctx)), writtenAt(key, topic.revision)),
		Success: []*pb.RequestOp{put(key, stored), put(topicsChangedKey, nil)},
		Failure: []*pb.RequestOp{get(epochKey), get(key), get(subject)},
	}
	for other, was := range forget {
		req.Compare, req.Success = append(req.Compare, writtenAt(topicPrefix+other, was.revision)), append(req.Success, remove(topicPrefix+other, ""))
	}
	req.Success = andLog(req.Success...)
	switch resp, err := c.txn(ctx, callTimeout, req); {
	case err != nil:
		return false, fmt.Errorf("%w: %w", table.ErrOutcomeUnknown, err)
	case resp.Succeeded:
		return true, nil
	case tooLate(ctx, resp, 0):
		return false, table.ErrTooLate
	case writtenSinceStart(ctx, resp, 1), writtenSinceStart(ctx, resp, 2):
		return false, table.ErrOvertaken
	}
	return false, nil
}
