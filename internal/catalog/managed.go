package catalog

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// Managed is the part of a Topic that Kafka's admin requests have set. It needs table.FormatManaged, and never changes once it is shared.
type Managed struct {
	// Table is the one that was made for the topic. Another may get its name.
	Table      table.ID `json:"table"`
	Partitions int32    `json:"partitions"`
	// Config has the settings that are not at their defaults, as package topics has checked them.
	Config map[string]string `json:"config,omitempty"`
	// Drops says that the topic has been deleted together with that table.
	Drops bool `json:"drops,omitempty"`
}

// The settings that shape the table.
const CleanupPolicy, RetentionMs = "cleanup.policy", "retention.ms"

// Compacts reports whether the table is keyed.
func (m *Managed) Compacts() bool { return strings.Contains(m.Config[CleanupPolicy], "compact") }

// Keep returns that of the table's retention rule, or 0 if it is to have none.
func (m *Managed) Keep() time.Duration {
	ms, err := strconv.ParseInt(m.Config[RetentionMs], 10, 64)
	forEver := err != nil || ms < 0 || ms > math.MaxInt64/int64(time.Millisecond)
	if forEver || m.Config[CleanupPolicy] == "compact" {
		return 0
	}
	return time.Duration(max(ms, 1)) * time.Millisecond
}

// Managing returns the topic that leads to a table for which table.IsManaged holds. The name is empty if none does.
func (all *Topics) Managing(tableName string) (name string, _ *Managed) {
	for name, t := range all.ByName {
		if t.Table == tableName && t.Managed != nil {
			return name, t.Managed
		}
	}
	return "", nil
}
