package rows_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/bloom"

	"github.com/turntable-db/turntable/internal/format/rows"
)

// Anyone can make two values with one XXH64, and a dictionary must still tell them apart.
func TestValuesWithOneHashStayApartInADictionary(t *testing.T) {
	const p1, p2, p4, p5 = 0x9e3779b185ebca87, 0xc2b2ae3d27d4eb4f, 0x85ebca77c2b2ae63, 0x27d4eb2f165667c5
	inverse := func(odd uint64) uint64 {
		x := odd
		for range 5 {
			x *= 2 - odd*x
		}
		return x
	}
	round := func(word uint64) uint64 { return bits.RotateLeft64(word*p2, 31) * p1 }
	after := func(word uint64) uint64 { return bits.RotateLeft64((p5+16)^round(word), 27)*p1 + p4 }
	second := bits.RotateLeft64((after(1)^after(2))*inverse(p1), -31) * inverse(p2)
	le := binary.LittleEndian
	values := [][]byte{le.AppendUint64(le.AppendUint64(nil, 1), 0), le.AppendUint64(le.AppendUint64(nil, 2), second)}
	if h := new(bloom.XXH64); h.Sum64(values[0]) != h.Sum64(values[1]) {
		t.Fatal("the two values should have one hash")
	}

	var body string
	for i := range 8 {
		body += fmt.Sprintf(`{"b":%q}`+"\n", base64.StdEncoding.EncodeToString(values[i%2]))
	}
	_, file := compacted(t, schemaOf(t, "b:binary"), 0, body)
	type row struct {
		B []byte `parquet:"b,optional"`
	}
	got, err := parquet.Read[row](bytes.NewReader(file), int64(len(file)))
	if err != nil || len(got) != 8 {
		t.Fatal(len(got), err)
	}
	for i := range got {
		if !bytes.Equal(got[i].B, values[i%2]) {
			t.Errorf("row %d is %x, not %x", i, got[i].B, values[i%2])
		}
	}
}

// A compaction copies a row group only if it is at least half full.
func TestAFileOfKnownLengthHasNoSmallRowGroup(t *testing.T) {
	const full = 18 * 1000
	s := schemaOf(t, "n:long")
	write := mustFile(t, s, string(bytes.Repeat([]byte(`{"n":1}`+"\n"), 10))).Bytes
	for writes := 50; writes < 450; writes += 7 {
		var out bytes.Buffer
		m := rows.NewCompactor(s, &out, full, int64(10*writes))
		for range writes {
			if err := m.AddFile(1, write); err != nil {
				t.Fatal(err)
			}
		}
		f, err := m.Close()
		if err != nil {
			t.Fatal(err)
		}
		var sizes []int
		for _, g := range groupsOf(t, f, out.Bytes()) {
			sizes = append(sizes, g.Size)
		}
		if slices.Min(sizes) < full/2 || slices.Max(sizes) > full*13/10 {
			t.Errorf("%d writes make row groups of %d bytes, where %d is full", writes, sizes, full)
		}
	}
}
