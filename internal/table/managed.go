package table

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// A managed topic is one that Kafka's CreateTopics has made. It has a table of its own, which keeps records as bytes.
// The table's name is what marks it, so every door can tell without reading anything. It never gets another name, its columns never
// change, and only Kafka's producers add rows. So each record is one row, and its position is that row's id.

// FormatManaged lets a cluster have managed topics: partitions from 16 on, purges, and a topic's settings.
const FormatManaged = FormatContracts

// Such a table's name begins with managedNamespace, and ends with an underscore and hashDigits of hex.
// The namespace alone is not enough, since format 6 let users have tables there.
const managedNamespace, hashDigits = "turntable_kafka.", 12

// IsManaged reports whether a canonical name is kept for a managed topic's table.
func IsManaged(name string) bool {
	if !strings.HasPrefix(name, managedNamespace) {
		return false
	}
	hash := name[strings.LastIndexByte(name, '_')+1:]
	return len(hash) == hashDigits && strings.Trim(hash, "0123456789abcdef") == ""
}

// The positions of the key's columns in a compacted topic's table. Kafka compacts each partition by itself.
const (
	ManagedPartition = iota
	ManagedKey
)

func managedColumns(compacted bool) Schema {
	if !compacted {
		return TopicColumns
	}
	return append(Schema{
		ManagedPartition: {Name: "kafka_partition", Type: Type{Primitive: Int}, Required: true, KeyPart: 1},
		ManagedKey:       {Name: "kafka_key", Type: Type{Primitive: Binary}, Required: true, KeyPart: 2},
	}, TopicColumns...)
}

// ManagedRoot returns that of a managed topic's new table. A topic that is made again gets the same name, so tokens and queries go on working.
func ManagedRoot(topic string, compacted bool) Root {
	const mostLetters = 48
	readable := strings.TrimLeft(strings.NewReplacer(".", "_", "-", "_").Replace(strings.ToLower(topic)), "_")
	if readable == "" || readable[0] < 'a' {
		readable = "t" + readable
	}
	hash := sha256.Sum256(fmt.Append(nil, topic, " ", compacted))
	return NewRoot(fmt.Sprintf("%s%.*s_%x", managedNamespace, mostLetters, readable, hash[:hashDigits/2]), managedColumns(compacted))
}

// ErrManagedName refuses such a name for any other table.
var ErrManagedName = Invalidf("the names that begin with %q and end with %d hex digits are kept for the tables of topics that Kafka's tools create", managedNamespace, hashDigits)

// CheckManaged refuses a new table that has such a name, and other columns.
func (r *Root) CheckManaged() error {
	if IsManaged(r.Name) && !slices.EqualFunc(r.Schema, managedColumns(r.Keyed), Column.Same) {
		return ErrManagedName
	}
	return nil
}

// IsPurge reports whether c is what Kafka's DeleteRecords makes: an expiry by offsets, which has no rule.
func (c *Change) IsPurge() bool {
	return c.Kind == Expire && c.Removal != nil && c.Removal.Rule.IsZero() && c.Removal.Expired != nil
}
