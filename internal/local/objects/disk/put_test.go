package disk

import (
	"errors"
	"io"
	"strings"
	"testing"
)

// midway is a body that does something when it is first read, and then ends too early.
type midway func()

func (m midway) Read([]byte) (int, error) { m(); return 0, io.EOF }

func TestBytesThatNeverComeTakeNoSpace(t *testing.T) {
	const room = 8 << 20
	env := testEnvironment()
	env.freeSpace = func(string) (int64, error) { return reserve + room, nil }
	d := start(t, t.TempDir(), env)
	for _, size := range []int64{room, maxSmall} {
		for range room / maxSmall {
			_, err := d.Put("claimed", midway(func() { check(put(d, "beside", "")) }), size, nil)
			if !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Fatal(err)
			}
		}
	}
	// Each of these fits when it begins, but not both.
	half := strings.Repeat("x", room/2+1)
	_, err := d.Put("outer", io.MultiReader(midway(func() { check(put(d, "inner", half)) }), strings.NewReader(half)), int64(len(half)), nil)
	if !errors.Is(err, ErrFull) {
		t.Errorf("a put that reaches into the reserve got %v", err)
	}
}
