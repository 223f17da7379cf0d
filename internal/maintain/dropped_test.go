package maintain

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestADroppedTableGoesInTimeAlthoughEpochsRunLate(t *testing.T) {
	for _, length := range []time.Duration{100 * time.Millisecond, time.Second, table.EpochLength} {
		for within := MinEraseEpochs * length; within < 2*DefaultEraseWithin; within += within / 10 {
			longest := length * 5 / 4
			if !NeedsPunctualEpochs(within, length) {
				longest += hearsOfEpoch
			}
			kept := New(Config{EpochLength: length, EraseWithin: within}).keptEpochs(length)
			if took := time.Duration(kept+shiftEpochs) * longest; took > within {
				t.Fatalf("with epochs of %v, a table that should go within %v may take %v", length, within, took)
			}
		}
	}
	if kept := time.Duration(New(Config{}).keptEpochs(table.EpochLength)) * table.EpochLength; kept != DefaultEraseWithin*3/4 {
		t.Errorf("by default a dropped table is kept for %v", kept)
	}
}
