package topics

import (
	"context"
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
