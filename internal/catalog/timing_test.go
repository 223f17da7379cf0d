package catalog

import (
	"encoding/hex"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
)

func TestTimingKeepsItsForm(t *testing.T) {
	pbtest.Pinned(t, []string{timingSetting + " " + hex.EncodeToString(Timing{30 * time.Second, 7 * 24 * time.Hour}.encode())})
}
