package topics

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// Until an admin states how a topic's keys are spelled, a key that is an object is taken to name a row. A record can disprove that,
// as an order does that has its customer's {"id": 42} as its key. It lands all the same, but first the topic's tombstones are shut out:
//
//  1. The topic is marked as catalog.MiskeyedSeen. A node that sees this takes no batch for it before it has taken the other steps.
//  2. The table's generation is raised, so no tombstone that was read without the mark can land any more.
//  3. The mark becomes catalog.MiskeyedFenced. Records land, and tombstones are refused.
//
// The mark says what the topic's producers send, so it stays when the topic is set again, moved or deleted. A stated spelling goes before it.

// spellingOf returns how a topic's keys are read.
func spellingOf(t *catalog.Topic) framed.Spelling {
	if t.Keys == "" && t.Miskeyed != "" {
		return framed.None
	}
	return framed.Spelling(t.Keys)
}

func checkKeys(t Topic) error {
	switch {
	case t.Keys == "":
	case !slices.Contains(framed.Spellings, framed.Spelling(t.Keys)):
		return table.Invalidf("keys must be one of %q, not %.40q", framed.Spellings, t.Keys)
	case t.Envelope != "" || table.IsManaged(t.Table):
		return table.Invalidf("Debezium's topics, and those that Kafka's tools have made, need no word about their keys")
	}
	return nil
}

// NoteMiskeyed takes those steps. It returns a table.ErrInvalid if the mark can't be kept.
func (s *Service) NoteMiskeyed(ctx context.Context, by, name string) error {
	ctx = table.WithStart(ctx, table.Start{}) // These steps are right whenever they come.
	for range maxAttempts {
		all, err := s.read(ctx)
		if err != nil {
			return err
		}
		t, known := all.ByName[name]
		var forget map[string]catalog.Topic
		switch {
		case t.Miskeyed == catalog.MiskeyedFenced:
			return s.config.AwaitSettings(ctx)
		case t.Keys != "", t.Leaving != "": // The caller's route is old.
			return nil
		case t.Miskeyed == catalog.MiskeyedSeen:
			t.Miskeyed, err = catalog.MiskeyedFenced, s.fence(ctx, by, name, leadsTo(name, &t))
		case known:
			t.Miskeyed = catalog.MiskeyedSeen
		default:
			t, forget, err = redefined(all.ByName, Topic{Name: name})
			t.Miskeyed = catalog.MiskeyedSeen
		}
		if err != nil {
			return err
		}
		swapping, cancel := context.WithTimeout(ctx, catalogWait)
		_, err = s.config.Catalog.SwapTopic(swapping, name, t, forget)
		if cancel(); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: topic %s is being changed by too many at once", table.ErrBusy, name)
}

// fence is the second step. It makes no version if another has been quicker with the third.
func (s *Service) fence(ctx context.Context, by, name, tableName string) error {
	_, err := s.alter(ctx, by, tableName, func(now *table.Snapshot) (table.Change, error) {
		if all, err := s.read(ctx); err != nil || all.ByName[name].Miskeyed == catalog.MiskeyedFenced {
			return table.Change{}, err
		}
		return alter.Edit(&now.Root, nil), nil
	})
	if errors.Is(err, table.ErrNotFound) { // A drop or a rename has raised the generation too.
		return nil
	}
	return err
}
