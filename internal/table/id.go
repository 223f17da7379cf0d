package table

import (
	"strings"
)

// ID identifies a table for good. The catalog hands ids out from 1 and never gives one twice.
// A table's name only points to its id, so a write that was accepted for one table can never
// land in another that has since taken the name.
type ID uint64

// A cluster has one turn for each group of tables, so claims and catalog transactions do not grow with
// the number of tables. More groups spread the holders' work, and cost the catalog more swaps
// (journal/r3-4-groups.md). The catalog stores the number that the cluster began with, and refuses a node that has another. A view may raise it.
const DefaultGroups, MaxGroups = 4, 32

// Group numbers a group of tables, from 0.
type Group uint8

// Group returns the one of so many groups that the table is in.
func (id ID) Group(groups int) Group { return Group(id % ID(groups)) }

// DefaultNamespace holds the tables whose names have no namespace.
const DefaultNamespace = "default"

// ConsumerGroups names the table in which the nodes keep Kafka's consumer groups. Tokens may only read it.
const ConsumerGroups = "turntable.consumer_groups"

// isName is spelt out because a regular expression took 1% of a write's CPU.
func isName(s string) bool {
	for i, c := range []byte(s) {
		letter, other := 'a' <= c && c <= 'z', '0' <= c && c <= '9' || c == '_'
		if !letter && (i == 0 || !other) {
			return false
		}
	}
	return 0 < len(s) && len(s) <= 63
}

// CheckName reports why a table cannot have this name, which is "table" or "namespace.table".
func CheckName(name string) error {
	if namespace, bare := SplitName(name); !isName(namespace) || !isName(bare) {
		return Invalidf("table name %q must be a lower-case letter followed by up to 62 lower-case letters, "+
			"digits or underscores, and may follow a namespace of the same form and a dot", name)
	}
	return nil
}

// CanonicalName returns the one spelling of a name that is stored, listed and compared.
func CanonicalName(name string) string {
	if bare, ok := strings.CutPrefix(name, DefaultNamespace+"."); ok && !strings.Contains(bare, ".") {
		return bare
	}
	return name
}

// SplitName returns a table's namespace, and its name within that.
func SplitName(name string) (namespace, bare string) {
	if namespace, bare, ok := strings.Cut(name, "."); ok {
		return namespace, bare
	}
	return DefaultNamespace, name
}
