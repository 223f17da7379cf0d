package store

import (
	"context"
	"errors"
	"testing"
)

// answers gives one of its bodies or errors to each Get.
type answers struct {
	left  []any
	asked int
}

func (a *answers) Get(ctx context.Context, _ string, _, _ int64) ([]byte, error) {
	next := a.left[a.asked]
	a.asked++
	switch next := next.(type) {
	case error:
		return nil, next
	case checkedByTheStore:
		return nil, Check(ctx, []byte(next))
	}
	return []byte(next.(string)), nil
}

type checkedByTheStore string

func TestOneDamagedAnswerIsNotADamagedObject(t *testing.T) {
	errBad, errAway := errors.New("bad"), errors.New("away")
	checked := func(s Getter) ([]byte, error) {
		return ReadChecked(t.Context(), s, "k", 0, -1, func(b []byte) error {
			if string(b) != "good" {
				return errBad
			}
			return nil
		})
	}
	twice := func(s Getter) ([]byte, error) { return ReadTwice(t.Context(), s, "k", 0, -1) }
	for i, c := range []struct {
		read    func(Getter) ([]byte, error)
		answers []any // all of which must be asked for
		want    error
	}{
		{checked, []any{"good"}, nil},
		{checked, []any{"gold", ErrDamaged, "good"}, nil},
		{checked, []any{checkedByTheStore("gold"), "good"}, nil},
		{checked, []any{"gold", "gold", "gold"}, errBad},
		{checked, []any{ErrDamaged, ErrDamaged, ErrDamaged}, ErrDamaged},
		{checked, []any{ErrNotFound}, ErrNotFound},
		{checked, []any{"gold", errAway}, errAway},
		{twice, []any{"good", "good"}, nil},
		{twice, []any{"gold", ErrDamaged, "good", "good"}, nil},
		{twice, []any{"", "good", "good"}, nil},
		{twice, []any{ErrDamaged, "", "good", "gold"}, ErrDamaged},
		{twice, []any{"good", ErrNotFound}, ErrNotFound},
	} {
		s := &answers{left: c.answers}
		body, err := c.read(s)
		if !errors.Is(err, c.want) || s.asked != len(c.answers) || (string(body) == "good") != (c.want == nil) {
			t.Errorf("%d: %v gave %q and %v after %d requests", i, c.answers, body, err, s.asked)
		}
	}
}
