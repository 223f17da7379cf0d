package table

import (
	"fmt"
	"maps"
	"strings"
	"time"
)

// Publishing is a table's rule for snapshots that last. It is zero if the table has none.
type Publishing struct{ Every, Keep time.Duration }

// The rule is kept among a table's properties, under names that engines neither see nor set.
const (
	publishProperties           = "turntable.publish."
	everyProperty, keepProperty = publishProperties + "every", publishProperties + "keep"
)

// IsPublishProperty reports whether a property is one of those.
func IsPublishProperty(key string) bool { return strings.HasPrefix(key, publishProperties) }

// Publishing returns the rule.
func (a Annotations) Publishing() Publishing {
	every, _ := time.ParseDuration(a.Properties[everyProperty])
	keep, _ := time.ParseDuration(a.Properties[keepProperty])
	if min(every, keep) <= 0 {
		return Publishing{}
	}
	return Publishing{every, keep}
}

// WithPublishing returns a copy with another rule.
func (a Annotations) WithPublishing(p Publishing) Annotations {
	properties := map[string]string{}
	maps.Copy(properties, a.Properties)
	maps.DeleteFunc(properties, func(key, _ string) bool { return IsPublishProperty(key) })
	if p != (Publishing{}) {
		properties[everyProperty], properties[keepProperty] = p.Every.String(), p.Keep.String()
	}
	a.Properties = properties
	return a
}

// PublishedSettings starts the catalog's setting for each table that has or has had a rule. It points at what was last published by that.
const PublishedSettings = "iceberg/published/"

// PublishedSetting returns one table's.
func PublishedSetting(id ID) string { return fmt.Sprint(PublishedSettings, id) }

// NothingPublished is its first value, which must be there before the rule is.
const NothingPublished = "{}"

// PublishedUnknown is its value after a restore. The store says what there was, and an outside catalog may have the table under AnyName of its own.
const (
	PublishedUnknown = `{"outside":"` + AnyName + `"}`
	AnyName          = "-"
)

// PublishedFolder is what an engine opens without a catalog. Its folder "metadata" has the file version-hint.text.
func PublishedFolder(id ID) string { return Prefix(id) + icebergFolder }
