package replay

import (
	"context"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

type notingPuts struct {
	store.Store
	keys []string
}

func (s *notingPuts) Put(_ context.Context, key string, _ []byte) error {
	s.keys = append(s.keys, key)
	return nil
}

// A replay that failed for it would fail for ever, and no node would start.
func TestADamagedPackKeepsNoOtherFromBeingSecured(t *testing.T) {
	s := &notingPuts{Store: new(store.Memory)}
	_ = s.Store.Put(t.Context(), "sound", []byte("rows"))
	in := func(pack string) table.Record {
		return table.Record{Writes: []table.Write{{File: table.File{Object: pack}}}}
	}
	if err := Secure(t.Context(), s, []table.Record{in("damaged"), in("sound")}); err != nil || !slices.Equal(s.keys, []string{"sound"}) {
		t.Errorf("it stores %v: %v", s.keys, err)
	}
}
