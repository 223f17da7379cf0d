package topics

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// This file has Kafka's settings of a topic. Each is honoured, or only tunes a broker's disks and replicas and so changes nothing
// that a client could tell, or is refused by name.

// ErrSetting is in the error of a setting that is refused.
var ErrSetting = errors.New("invalid setting")

// Limits are what a setting can't go beyond.
type Limits struct {
	// A record that a later one has replaced, or a tombstone, is delivered for at least Stays, and for at most EraseWithin.
	Stays, EraseWithin time.Duration
	// MaxBatch is in bytes.
	MaxBatch int64
}

// Kind is a setting's type, by Kafka's number for it.
type Kind int8

// The kinds.
const (
	Boolean Kind = 1
	Text    Kind = 2
	Int     Kind = 3
	Long    Kind = 5
	Double  Kind = 6
	List    Kind = 7
)

// Setting is one of a topic's.
type Setting struct {
	Name, Value string
	Kind        Kind
	// IsOwn is false for a default.
	IsOwn bool
}

// rule says which values Kafka allows for a setting: a number from least on, or one of choices.
type rule struct {
	kind     Kind
	standard string
	least    int64
	choices  []string
	// Unless instead is empty, only the standard value can be honoured, and instead says what happens here.
	instead string
}

const (
	never         = "9223372036854775807"
	anyTimestamp  = "records are taken with any timestamp"
	stayTombstone = "delete.retention.ms"
	stayReplaced  = "min.compaction.lag.ms"
	goneReplaced  = "max.compaction.lag.ms"
	maxBatch      = "max.message.bytes"
)

var rules = map[string]rule{
	catalog.CleanupPolicy: {kind: List, standard: "delete", choices: []string{"compact", "delete"}},
	catalog.RetentionMs:   {kind: Long, standard: "-1", least: -1},
	// Limits gives these their defaults and their bounds.
	stayTombstone: {kind: Long},
	stayReplaced:  {kind: Long, standard: "0"},
	goneReplaced:  {kind: Long, standard: never, least: 1},
	maxBatch:      {kind: Int},

	"retention.bytes":                     {kind: Long, standard: "-1", least: math.MinInt64, instead: "records expire only by retention.ms"},
	"message.timestamp.type":              {kind: Text, standard: "CreateTime", choices: []string{"CreateTime", "LogAppendTime"}, instead: "records keep their producers' timestamps"},
	"message.timestamp.after.max.ms":      {kind: Long, standard: never, instead: anyTimestamp},
	"message.timestamp.before.max.ms":     {kind: Long, standard: never, instead: anyTimestamp},
	"message.timestamp.difference.max.ms": {kind: Long, standard: never, instead: anyTimestamp},

	"compression.gzip.level":                  {kind: Int, standard: "-1", least: -1},
	"compression.lz4.level":                   {kind: Int, standard: "9", least: 1},
	"compression.type":                        {kind: Text, standard: "producer", choices: []string{"uncompressed", "zstd", "lz4", "snappy", "gzip", "producer"}},
	"compression.zstd.level":                  {kind: Int, standard: "3", least: -131072},
	"file.delete.delay.ms":                    {kind: Long, standard: "60000"},
	"flush.messages":                          {kind: Long, standard: never, least: 1},
	"flush.ms":                                {kind: Long, standard: never},
	"follower.replication.throttled.replicas": {kind: List},
	"index.interval.bytes":                    {kind: Int, standard: "4096"},
	"leader.replication.throttled.replicas":   {kind: List},
	"local.retention.bytes":                   {kind: Long, standard: "-2", least: -2},
	"local.retention.ms":                      {kind: Long, standard: "-2", least: -2},
	"message.downconversion.enable":           {kind: Boolean, standard: "false"},
	"message.format.version":                  {kind: Text, standard: "3.0-IV1"},
	"min.cleanable.dirty.ratio":               {kind: Double, standard: "0.5"},
	"min.insync.replicas":                     {kind: Int, standard: "1", least: 1},
	"preallocate":                             {kind: Boolean, standard: "false"},
	"remote.log.copy.disable":                 {kind: Boolean, standard: "false"},
	"remote.log.delete.on.disable":            {kind: Boolean, standard: "false"},
	"remote.storage.enable":                   {kind: Boolean, standard: "false"},
	"segment.bytes":                           {kind: Int, standard: "1073741824", least: 14},
	"segment.index.bytes":                     {kind: Int, standard: "10485760", least: 4},
	"segment.jitter.ms":                       {kind: Long, standard: "0"},
	"segment.ms":                              {kind: Long, standard: "604800000", least: 1},
	"unclean.leader.election.enable":          {kind: Boolean, standard: "false"},
}

// maxValue is in bytes. All nodes hold all topics' settings.
const maxValue = 256

func refuseSetting(name, format string, args ...any) error {
	return fmt.Errorf("%w %.100s: %s", ErrSetting, name, fmt.Sprintf(format, args...))
}

// parse returns a value as Kafka would show it.
func (r rule) parse(value string) (_ string, ok bool) {
	allowed := func(choice string) bool { return r.choices == nil || slices.Contains(r.choices, choice) }
	switch value = strings.TrimSpace(value); r.kind {
	case Int, Long:
		n, err := strconv.ParseInt(value, 10, 64)
		fits := r.kind == Long || n <= math.MaxInt32
		return strconv.FormatInt(n, 10), err == nil && fits && n >= r.least
	case Double:
		ratio, err := strconv.ParseFloat(value, 64)
		return value, err == nil && ratio >= 0 && ratio <= 1
	case Boolean:
		value = strings.ToLower(value)
		return value, value == "true" || value == "false"
	case List:
		items := itemsOf(value)
		return strings.Join(items, ","), !slices.ContainsFunc(items, func(item string) bool { return !allowed(item) })
	default:
		return value, allowed(value)
	}
}

func itemsOf(list string) (items []string) {
	for item := range strings.SplitSeq(list, ",") {
		if item = strings.TrimSpace(item); item != "" && !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	return items
}

// Operation is what an Edit does, by Kafka's number for it.
type Operation int8

// The operations. The last two are for lists.
const (
	Set Operation = iota
	Reset
	Append
	Subtract
)

// Edit changes one setting. Only a Reset has no Value.
type Edit struct {
	Name  string
	Do    Operation
	Value *string
}

// edited returns the settings that some edits make of others.
func (l Limits) edited(old map[string]string, edits []Edit) (map[string]string, error) {
	config, named := map[string]string{}, map[string]bool{}
	maps.Copy(config, old)
	for _, e := range edits {
		if named[e.Name] {
			return nil, table.Invalidf("the request names the setting %.100s twice", e.Name)
		} else if err := e.apply(config); err != nil {
			return nil, err
		}
		named[e.Name] = true
	}
	for _, e := range edits { // The limits may have changed since the other settings were taken.
		if err := l.check(e.Name, config); err != nil {
			return nil, err
		}
	}
	return config, nil
}

func (e Edit) apply(config map[string]string) error {
	r, known := rules[e.Name]
	switch {
	case e.Do == Reset: // MirrorMaker resets all that its source has at their defaults, and that may be a later Kafka.
		delete(config, e.Name)
		return nil
	case !known:
		return refuseSetting(e.Name, "a topic has no such setting")
	case e.Do < Set || e.Do > Subtract:
		return table.Invalidf("there is no operation %d on a setting", e.Do)
	case e.Value == nil || len(*e.Value) > maxValue:
		return refuseSetting(e.Name, "it needs a value of up to %d bytes", maxValue)
	case e.Do != Set && r.kind != List:
		return refuseSetting(e.Name, "it is no list, so it can only be set or deleted")
	}
	value := *e.Value
	present, isSet := config[e.Name]
	if !isSet {
		present = r.standard
	}
	switch e.Do {
	case Append:
		value = present + "," + value
	case Subtract:
		unwanted := itemsOf(value)
		value = strings.Join(slices.DeleteFunc(itemsOf(present), func(item string) bool { return slices.Contains(unwanted, item) }), ",")
	case Set, Reset:
	}
	parsed, ok := r.parse(value)
	if lacksChoice := parsed == "" && r.choices != nil; !ok || lacksChoice || len(parsed) > maxValue {
		return refuseSetting(e.Name, "it can't be %q", value)
	} else if r.instead != "" && parsed != r.standard {
		return refuseSetting(e.Name, "Turntable can't honour %s, since %s. Leave the setting out, or make it %s", parsed, r.instead, r.standard)
	}
	config[e.Name] = parsed
	return nil
}

// check refuses a number that asks for more than the cluster gives.
func (l Limits) check(name string, config map[string]string) error {
	n, err := strconv.ParseInt(config[name], 10, 64)
	switch compacts := (&catalog.Managed{Config: config}).Compacts(); {
	case err != nil: // It is no number, or is not set.
	case name == maxBatch && n > l.MaxBatch:
		return refuseSetting(name, "the nodes take batches of up to %d bytes. Raise their --max-body", l.MaxBatch)
	case !compacts:
	case (name == stayTombstone || name == stayReplaced) && n > l.Stays.Milliseconds():
		return refuseSetting(name, "replaced records and tombstones are sure to stay for only %d ms. Raise the nodes' --erase-within", l.Stays.Milliseconds())
	case name == goneReplaced && n < l.EraseWithin.Milliseconds():
		return refuseSetting(name, "a replaced record may be delivered for %d ms. Lower the nodes' --erase-within", l.EraseWithin.Milliseconds())
	}
	return nil
}

// withDefaults returns all settings, in the order of their names.
func (l Limits) withDefaults(own map[string]string) (all []Setting) {
	clusters := map[string]int64{stayTombstone: l.Stays.Milliseconds(), maxBatch: min(l.MaxBatch, math.MaxInt32)}
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		s := Setting{Name: name, Kind: rules[name].kind}
		if s.Value, s.IsOwn = own[name]; !s.IsOwn {
			s.Value = rules[name].standard
			if n, has := clusters[name]; has {
				s.Value = strconv.FormatInt(n, 10)
			}
		}
		all = append(all, s)
	}
	return all
}
