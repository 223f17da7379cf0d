package backup

import (
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/recovery/settingslog"
	"github.com/turntable-db/turntable/internal/table"
)

func TestABackupRevivesNoTokenOfABatch(t *testing.T) {
	c, unknown := openCatalog(t), settingslog.Key("a lost secret")
	const id = "0123456789abcdef"
	for _, evidence := range []string{"a part", "an unsigned part", "an unsigned snapshot", "a note"} {
		t.Run(evidence, func(t *testing.T) {
			s := newLogging(t, c)
			all := func() catalog.TokenChanges {
				changes, err := c.TokenChanges(t.Context(), catalog.TokenCursor{})
				must(t, err)
				return changes
			}
			_, err := c.PutTokenBatch(t.Context(), catalog.TokenID{}, all().Cursor, id, table.Marshal(&pb.TokenBatch{Lines: "depot\nstolen\tp\n"}))
			must(t, err)
			b, stolen := s.take(), catalog.TokenID{Hash: fmt.Sprintf("%s0001%044d", id, 7), Batch: all().Batches[0].Place}
			_, err = c.RevokeInBatch(t.Context(), catalog.TokenID{}, stolen, []string{"stolen"})
			must(t, err)
			switch evidence {
			case "a part":
				s.logged(settingsKey)
			case "an unsigned part":
				s.logged(unknown)
			case "an unsigned snapshot": // which has a later page
				_, err = c.PutTokenBatch(t.Context(), catalog.TokenID{}, all().Cursor, "fedcba9876543210", []byte("later"))
				must(t, err)
				must(t, s.settings(unknown).Tend(t.Context()))
			default:
				must(t, Notes{Store: s.store}.Revoked(t.Context(), stolen.Hash))
			}
			s.loseCatalog()
			report := s.restore(b, true)
			if got := all(); len(got.Batches) != 1 || !slices.Equal(got.Tombstones, []string{id + "0001"}) || !slices.Equal(report.Revoked, []string{"stolen"}) {
				t.Errorf("the catalog has %+v, and the report calls %q revoked", got, report.Revoked)
			}
		})
	}
}
