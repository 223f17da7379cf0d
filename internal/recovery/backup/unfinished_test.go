package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
)

var errCutShort = errors.New("cut short")

// cutting is a store that takes so many objects from a restore's marker on, and then no more.
type cutting struct {
	store.Store
	puts    int
	reached bool
}

func (c *cutting) Put(ctx context.Context, key string, body []byte) error {
	if c.reached = c.reached || strings.HasPrefix(key, "rollback-markers/"); c.reached {
		if c.puts--; c.puts < 0 {
			return errCutShort
		}
	}
	return c.Store.Put(ctx, key, body)
}

func TestARestoreThatIsCutShortNeverOutranksLaterWrites(t *testing.T) {
	for puts := range 4 { // the marker, the note, and a spare of each
		for _, wentOn := range []bool{false, true} {
			t.Run(fmt.Sprint(puts, wentOn), func(t *testing.T) {
				r, next := newRunning(t, openCatalog(t)), openCatalog(t)
				defer r.stop()
				r.append(0)
				r.mark()
				if _, err := Restore(t.Context(), next, &cutting{Store: r.store, puts: puts}, beforeTheTable, Options{}); !errors.Is(err, errCutShort) {
					t.Fatalf("want it cut short, got %v", err)
				}
				if wentOn {
					r.append(0)
				}
				if err := rollback.Check(t.Context(), next, r.store); !errors.Is(err, rollback.ErrMismatch) {
					t.Errorf("want its catalog refused, got %v", err)
				}
				r.catalog = next
				if report := r.restore(beforeTheTable, false); (len(report.Foreign) == 1 && report.Foreign[0].Unfinished) != wentOn {
					t.Errorf("passed over: %+v", report.Foreign)
				}
				r.hasAllBut()
				must(t, rollback.Check(t.Context(), next, r.store))
			})
		}
	}
}

func TestABackupOfAnAbandonedCatalogIsPassedOverToo(t *testing.T) {
	r, next := newRunning(t, openCatalog(t)), openCatalog(t)
	r.append(0)
	r.mark()
	if _, err := Restore(t.Context(), next, &cutting{Store: r.store}, beforeTheTable, Options{}); !errors.Is(err, errCutShort) {
		t.Fatalf("want it cut short, got %v", err)
	}
	b, err := Take(t.Context(), next)
	must(t, err)
	r.append(0)
	r.mark()
	r.crash()
	// The flag is for the ids before the table's, of which nothing is known without that backup.
	if report := r.restore(b, true); len(report.Foreign) != 1 || report.Foreign[0].Used {
		t.Errorf("passed over: %+v", report.Foreign)
	}
	r.hasAllBut()
}
