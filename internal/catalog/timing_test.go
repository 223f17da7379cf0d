package catalog

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

func TestTimingKeepsItsForm(t *testing.T) {
	pbtest.Pinned(t, []string{timingSetting + " " + hex.EncodeToString(Timing{30 * time.Second, 7 * 24 * time.Hour}.encode())})
}

func TestCalendarKeepsItsForm(t *testing.T) {
	calendar := table.Calendar{{Until: 7, Length: 30 * time.Second}, {Until: 300}}
	pbtest.Pinned(t, []string{calendarSetting + " " + hex.EncodeToString(encodeCalendar(calendar))})
}
