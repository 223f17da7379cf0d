package verify

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

func TestCopiesThatOutliveTheDeadlineAreNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &store.Memory{}
		_ = s.Put(t.Context(), "set-aside/7/packs/x", nil)
		time.Sleep(2 * time.Hour)
		if err := SetAside(t.Context(), s, 3*time.Hour); err != nil {
			t.Error(err)
		}
		if err := SetAside(t.Context(), s, time.Hour); err == nil || !strings.Contains(err.Error(), "set-aside/7/ ") {
			t.Errorf("got %v", err)
		}
	})
}
