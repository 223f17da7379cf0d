package topics

import (
	"context"
	"fmt"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// A table takes Debezium's events from one topic, because nothing would order those of two.

// Debezium says that a topic's records are its change events.
const Debezium = "debezium"

// maxSourceTable is in bytes.
const maxSourceTable = 512

// TwoStreams is the error for a table that has another topic of Debezium's.
func TwoStreams(tableName, other string) error {
	return table.Invalidf("a table takes Debezium's events from one topic, and %s has the topic %s: delete that one, or use another table. "+
		"For a partitioned table, give Postgres's publication publish_via_partition_root", tableName, other)
}

// debeziumTopics has the names of each table's. There are several only from before format 7, or if they were set at the same moment.
type debeziumTopics map[string][]string

func debeziumTopicsOf(all *catalog.Topics) debeziumTopics {
	found := debeziumTopics{}
	for name, t := range all.ByName {
		if t.Envelope == Debezium {
			found[t.Table] = append(found[t.Table], name)
		}
	}
	return found
}

// besides returns one of a table's other than this topic, or nothing.
func (d debeziumTopics) besides(topic, tableName string) string {
	for _, other := range d[tableName] {
		if other != topic {
			return other
		}
	}
	return ""
}

func (s *Service) checkEnvelope(ctx context.Context, t Topic) error {
	switch {
	case t.Envelope != "" && t.Envelope != Debezium:
		return table.Invalidf("the only envelope is %q, not %.40q", Debezium, t.Envelope)
	case t.SourceTable == "":
	case t.Envelope == "" || len(t.SourceTable) > maxSourceTable || !utf8.ValidString(t.SourceTable):
		return table.Invalidf("a source table is a name of up to %d bytes, for a topic with the envelope %q", maxSourceTable, Debezium)
	case !s.config.Format().Allows(table.FormatProducerSources):
		return table.Invalidf("a source table needs the cluster to be at format %d: upgrade every node, and run turntable finish-upgrade", table.FormatProducerSources)
	}
	if t.Envelope == "" {
		return nil
	}
	all, err := s.read(ctx)
	if err != nil {
		return err
	} else if other := all.debezium.besides(t.Name, t.Table); other != "" {
		return TwoStreams(t.Table, other)
	}
	return nil
}

var errOutlived = table.Invalidf("a producer that started later has sent events to this topic, and this one's would lose to them: " +
	"stop any other Connect that sends there, and restart this one")

// CheckProducer asks the catalog whether a later producer has replaced one.
func (s *Service) CheckProducer(ctx context.Context, name string, producer table.Source) error {
	all, err := s.read(ctx)
	if err != nil {
		return err
	} else if t := all.ByName[name]; t.Envelope == Debezium && producer.Precedes(table.Source(t.Producer)) {
		return errOutlived
	}
	return nil
}

// NoteProducer comes before a batch of events is written, and after RouteAt. It refuses a producer that a later one has replaced.
// If that one is dead, its events would lose anyway. But if it has outlived the other, it must learn that they no longer count.
func (s *Service) NoteProducer(ctx context.Context, name string, producer table.Source) error {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	for range maxAttempts {
		t := s.known.Load().ByName[name]
		switch latest := table.Source(t.Producer); {
		case producer == latest, t.Envelope != Debezium:
			return nil
		case producer.Precedes(latest):
			return errOutlived
		}
		t.Producer = []byte(producer)
		if _, err := s.config.Catalog.SwapTopic(ctx, name, t, nil); err != nil {
			return fmt.Errorf("%w: the topic's new producer could not be noted: %v", table.ErrUnavailable, err) //nolint:errorlint // the batch has not been written
		} else if err := s.Refresh(ctx); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: topic %s is being changed by too many at once", table.ErrBusy, name)
}
