package rollback

import (
	"context"
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// answer is a catalog that has this view after a proposal. With no view, the answer is lost.
type answer member.View

func (a answer) Propose(_ context.Context, p member.Propose) (member.View, bool, error) {
	if a.ID == 0 {
		return member.View{}, false, errors.New("no answer")
	}
	return member.View(a), a.ID == p.Next.ID && a.Format == p.Next.Format, nil
}

func TestOnlyARiseThatMayHaveHappenedCounts(t *testing.T) {
	const old, next = table.FormatTagged, table.FormatTagged + 1
	for name, c := range map[string]struct {
		answer answer
		known  member.View // at the restore
		want   table.Format
	}{
		"taken, and the catalog lost":              {answer{ID: 6, Format: next}, member.View{}, next},
		"taken, and the catalog rolled back":       {answer{ID: 6, Format: next}, member.View{ID: 5, Format: old}, next},
		"another node's was taken":                 {answer{ID: 7, Format: next}, member.View{}, next},
		"refused, and the catalog lost":            {answer{ID: 6, Format: old}, member.View{}, old},
		"unanswered, and the catalog lost":         {answer{}, member.View{}, next},
		"unanswered, and the catalog from before":  {answer{}, member.View{ID: 5, Format: old}, next},
		"unanswered, and the catalog says refused": {answer{}, member.View{ID: 6, Format: old}, old},
	} {
		s := &store.Memory{}
		if _, err := RaiseFormat(t.Context(), c.answer, s, member.View{ID: 6, Format: next}); (err != nil) != (c.answer.ID == 0) {
			t.Errorf("%s: %v", name, err)
		}
		if got, err := StoreFormat(t.Context(), s, c.known); err != nil || got != c.want {
			t.Errorf("%s: the format is %d (%v), want %d", name, got, err, c.want)
		}
	}
}

func TestAnEarlierFormatsNoteDoesNotPassForALostOne(t *testing.T) {
	const old, next = table.FormatHistories, table.FormatChecked
	for reached, hasNote := range map[table.Format]bool{old: true, next: false} {
		ctx, s := t.Context(), &store.Memory{}
		for _, view := range []member.View{{ID: 5, Format: old}, {ID: 6, Format: next}} {
			if _, err := RaiseFormat(ctx, answer{ID: view.ID, Format: min(view.Format, reached)}, s, view); err != nil {
				t.Fatal(err)
			}
		}
		if got, err := StoreFormat(ctx, s, member.View{}); got != reached || err != nil {
			t.Errorf("at format %d the store says %d: %v", reached, got, err)
		}
		if err := s.Delete(ctx, []string{"formats/6", "formats/6.6"}); err != nil {
			t.Fatal(err)
		}
		if has, err := HasFormatNote(ctx, s); has != hasNote || err != nil {
			t.Errorf("at format %d, without the notes of format 6, it has a note: %v, %v", reached, has, err)
		}
	}
}
