package machine

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/upload"
)

func TestWhatFreesSpaceGetsAPackOfThisNodeThatSaysSo(t *testing.T) {
	for _, size := range []int{1, table.MaxInlineRows + 1, 100 << 10, 1 << 20} {
		for _, frees := range []bool{false, true} {
			l := newLone()
			if frees {
				l.step(statusOf(3, 2, 3)) // Its peer is now the uploader.
			}
			l.log = nil
			l.step(&Attempt{Rows: make([]byte, size), Frees: frees})
			if puts := logged[upload.Put](l); len(puts) != 1 || puts[0].Frees != frees {
				t.Errorf("%d bytes, of which Frees is %v, get %d packs, or one that says otherwise", size, frees, len(puts))
			}
		}
	}
}

func TestAFullStoreIsLostOnlyIfItTakesNoProbe(t *testing.T) {
	for _, lost := range []bool{false, true} {
		l := newLone()
		if lost {
			l.writes = hanging
		}
		l.step(NoRoom{})
		l.wait(4 * time.Second)
		if (l.Ready() != nil) != lost {
			t.Errorf("its probes fail (%v), and Ready is %v", lost, l.Ready())
		}
	}
}
