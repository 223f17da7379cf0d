package contain

import (
	"errors"
	"io"
	"testing"
)

func TestAPanicBecomesAnErrorAndIsCounted(t *testing.T) {
	before := Panics()
	if n, err := Value(func() (int, error) { return 1, io.EOF }); n != 1 || !errors.Is(err, io.EOF) {
		t.Errorf("a job that returns gave %d and %v", n, err)
	}
	if n, err := Value(func() (int, error) { panic("bug") }); n != 0 || !errors.Is(err, ErrPanicked) {
		t.Errorf("a job that panics gave %d and %v", n, err)
	}
	Func(func() { panic("bug") })()
	if got := Panics() - before; got != 2 {
		t.Errorf("%d panics were counted, not 2", got)
	}
}

func TestAPanicFailsItsGroupAndStopsTheOtherJobs(t *testing.T) {
	group, ctx := WithContext(t.Context())
	group.Go(func() error { <-ctx.Done(); return nil })
	group.Go(func() error { panic("bug") })
	if err := group.Wait(); !errors.Is(err, ErrPanicked) {
		t.Errorf("the group ended with %v", err)
	}
}
