package packs

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// faulty is a store with one pack.
type faulty struct {
	store.Memory
	withholds    int64 // the byte that it has found damaged, or 0
	hangs, spoil bool
}

func (f *faulty) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if f.hangs {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if asked := length < 0 || offset <= f.withholds && f.withholds < offset+length; asked && f.withholds > 0 {
		return nil, store.ErrDamaged
	}
	return f.Memory.Get(ctx, key, offset, length)
}

func (f *faulty) Put(ctx context.Context, key string, body []byte) error {
	if f.withholds = 0; f.spoil {
		body = flipped(1)
	}
	return f.Memory.Put(ctx, key, body)
}

// The pack has two needed writes, one whose checksum is not known, and a log.
const inFirst, inSecond, inUnknown, inLog = 1, 5, 9, 13

var (
	soundPack = append([]byte("aaaabbbbcccc"), table.Log{Through: 7}.Marshal()...)
	packKey   = table.Stamped(table.WithLog(table.PackPrefixOf(1)+"pack", 12), 7)
	itsWrites = []table.File{
		{Object: packKey, Length: 4, Checksum: table.Checksum(soundPack[:4])},
		{Object: packKey, Offset: 4, Length: 4, Checksum: table.Checksum(soundPack[4:8])},
	}
)

func flipped(at ...int) []byte {
	body := bytes.Clone(soundPack)
	for _, i := range at {
		body[i] ^= 1
	}
	return body
}

func holding(t *testing.T, bodies ...[]byte) (stores []store.Store) {
	for _, body := range bodies {
		s := new(faulty)
		if stores = append(stores, s); body != nil {
			_ = s.Put(t.Context(), packKey, body)
		}
	}
	return stores
}

func expectBodies(t *testing.T, stores []store.Store, want ...[]byte) {
	t.Helper()
	var got [][]byte
	for _, s := range stores {
		body, _ := s.Get(t.Context(), packKey, 0, -1)
		got = append(got, body)
	}
	if !slices.EqualFunc(got, want, bytes.Equal) {
		t.Errorf("the stores have %q, and should have %q", got, want)
	}
}

func TestATransferKeepsEverySoundPiece(t *testing.T) {
	for name, c := range map[string]struct {
		before, after [][]byte
		err           error
	}{
		"one copy":             {[][]byte{nil, soundPack, nil}, [][]byte{soundPack, soundPack, nil}, nil},
		"a damaged write":      {[][]byte{flipped(inFirst), soundPack}, [][]byte{soundPack, soundPack}, nil},
		"a damaged log":        {[][]byte{flipped(inLog), soundPack}, [][]byte{soundPack, soundPack}, nil},
		"cut short":            {[][]byte{soundPack[:inLog], soundPack}, [][]byte{soundPack, soundPack}, nil},
		"each damaged":         {[][]byte{flipped(inFirst), flipped(inSecond, inLog)}, [][]byte{soundPack, soundPack}, nil},
		"no checksum to go by": {[][]byte{flipped(inUnknown), flipped(inFirst)}, [][]byte{flipped(inUnknown), soundPack}, nil},
		"sound nowhere":        {[][]byte{flipped(inFirst), flipped(inFirst + 1)}, [][]byte{flipped(inFirst), flipped(inFirst + 1)}, store.ErrDamaged},
		"gone":                 {[][]byte{nil, nil}, [][]byte{nil, nil}, store.ErrNotFound},
	} {
		t.Run(name, func(t *testing.T) {
			stores := holding(t, c.before...)
			if err := (transfer{key: packKey, needed: itsWrites, to: stores, copies: Copies}).run(t.Context()); !errors.Is(err, c.err) {
				t.Errorf("it ends with %v", err)
			}
			expectBodies(t, stores, c.after...)
		})
	}
}

func TestATransferReadsAroundWhatStoresWithhold(t *testing.T) {
	from, to := holding(t, soundPack, soundPack), holding(t, nil)
	from[0].(*faulty).withholds, from[1].(*faulty).withholds = inFirst, inSecond
	if err := (transfer{key: packKey, needed: itsWrites, from: from, to: to, copies: 1}).run(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectBodies(t, to, bytes.Replace(soundPack, []byte("cccc"), make([]byte, 4), 1))
}

func TestACopyThatItsStoreSpoilsDoesNotCount(t *testing.T) {
	err := transfer{key: packKey, from: holding(t, soundPack), to: []store.Store{&faulty{spoil: true}}, copies: 1}.run(t.Context())
	if err == nil || isGone(err) {
		t.Errorf("it ends with %v", err)
	}
}

func TestATransferDoesWithoutAStoreThatHangs(t *testing.T) {
	stores := append(holding(t, nil, soundPack), &faulty{hangs: true})
	if err := (transfer{key: packKey, needed: itsWrites, to: stores, copies: Copies}).run(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectBodies(t, stores[:2], soundPack, soundPack)
}
