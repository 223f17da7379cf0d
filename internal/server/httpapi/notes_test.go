package httpapi

import (
	"bytes"
	"context"
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/store"
)

// answering is a store whose answers are given.
type answering struct {
	store.Store
	answers [][]byte
}

func (s *answering) Get(context.Context, string, int64, int64) (answer []byte, _ error) {
	answer, s.answers = s.answers[0], s.answers[1:]
	return answer, nil
}

func TestNoFlippedBitChangesANote(t *testing.T) {
	text := []byte(`{"producer":"load-0123","skipped":50}`)
	fetch := func(answers ...[]byte) ([]byte, error) {
		return (&handler{Config: Config{LoadNotes: &answering{answers: answers}}}).fetchNote(t.Context(), "")
	}
	sealed := sealNote(text)
	if want := string(text) + "\n\t\t  \t\t\t \t\t  \t \t\t\t\t\t  \t \t   \t  \t "; string(sealed) != want {
		t.Errorf("the stored form is %q", sealed)
	}
	for _, stored := range [][]byte{sealed, text} {
		for bit := range 8 * len(stored) {
			damaged := bytes.Clone(stored)
			damaged[bit/8] ^= 1 << (bit % 8)
			if got, err := fetch(damaged, stored, stored); err != nil || !bytes.Equal(got, text) {
				t.Errorf("after the one answer %q, the note is %q, %v", damaged, got, err)
			}
			if got, err := fetch(damaged, damaged, damaged); len(stored) > len(text) && !errors.Is(err, store.ErrDamaged) {
				t.Errorf("the object %q gives %q, %v", damaged, got, err)
			}
		}
	}
}
