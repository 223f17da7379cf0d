package replay

import (
	"context"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

type notingSecured struct {
	store.Store
	keys []string
}

func (s *notingSecured) Secure(_ context.Context, key string, _ []table.File) error {
	if key == "packs/damaged" {
		return store.ErrDamaged
	}
	s.keys = append(s.keys, key)
	return nil
}

// A replay that failed for it would fail for ever, and no node would start.
func TestADamagedPackKeepsNoOtherFromBeingSecured(t *testing.T) {
	s := new(notingSecured)
	in := func(pack string) table.Record {
		return table.Record{Writes: []table.Write{{File: table.File{Object: table.PackPrefix + pack, Length: 1}}}}
	}
	if err := Secure(t.Context(), s, []table.Record{in("damaged"), in("sound")}); err != nil || !slices.Equal(s.keys, []string{"packs/sound"}) {
		t.Errorf("it secures %v: %v", s.keys, err)
	}
}
