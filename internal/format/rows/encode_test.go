package rows_test

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"math/bits"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/bloom"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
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
		for i := range writes {
			if err := m.AddFile(rows.Place{Version: 1, FirstRow: table.RowID(10 * i)}, write); err != nil {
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

// The number of rows to come is only a hint: a copy of a file's last versions is told of them all.
func TestAWrongNumberOfRowsAndUnevenRowsStillGiveBoundedRowGroups(t *testing.T) {
	const full, writes = 64 << 10, 300
	s := schemaOf(t, "n:long s:string")
	for name, length := range map[string]func(write int) int{
		"growing":   func(write int) int { return write * write / 100 },
		"shrinking": func(write int) int { return (writes - write) * (writes - write) / 100 },
		"spiky":     func(write int) int { return write % 50 / 49 * 1000 },
	} {
		for _, hint := range []int64{0, 1, 5 * writes, 10*writes - 1, 10 * writes, 10*writes + 1, 1 << 40} {
			var out bytes.Buffer
			var want strings.Builder
			m := rows.NewCompactor(s, &out, full, hint)
			for i := range writes {
				body := strings.Repeat(fmt.Sprintf(`{"n":%d,"s":%q}`+"\n", i, strings.Repeat("x", length(i))), 10)
				want.WriteString(body)
				if err := m.AddFile(rows.Place{Version: 1, FirstRow: table.RowID(10 * i)}, mustFile(t, s, body).Bytes); err != nil {
					t.Fatal(err)
				}
			}
			f, err := m.Close()
			if err != nil {
				t.Fatal(err)
			}
			checkPadded(t, s, f, out.Bytes(), want.String())
			groups := groupsOf(t, f, out.Bytes())
			for i, g := range groups {
				if g.Size > full*3/2 || g.Size < full/2 && i < len(groups)-1 {
					t.Errorf("%s rows, said to be %d: group %d has %d bytes, where %d is full", name, hint, i, g.Size, full)
				}
			}
		}
	}
}

// Few rows of long values take their workspace from the pool for small files, and leave it large.
func TestWorkspacesThatNoFileWillTakeAreNotKept(t *testing.T) {
	s := schemaOf(t, "s:string")
	write := mustFile(t, s, strings.Repeat(`{"s":"`+strings.Repeat("x", 10_000)+`"}`+"\n", 500)).Bytes
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	live() // a pool is emptied by the second collection
	before := live()
	for range 30 {
		m := rows.NewCompactor(s, io.Discard, 0, 500)
		err := m.AddFile(at(1), write)
		if _, closing := m.Close(); err != nil || closing != nil {
			t.Fatal(err, closing)
		}
	}
	if kept := live() - before; kept > 100<<20 {
		t.Errorf("30 files, one after another, left %d MiB in use", kept>>20)
	}
}

func TestANameThatNeedsEscapesIsNeverTakenWithoutThem(t *testing.T) {
	s := schemaOf(t, `a:long b\n:long c":long d:long`)
	const good = `{"a":1,"b\\n":2,"c\"":3,"d":4}` + "\n"
	if got := readBack(t, s, mustFile(t, s, good+good)); got != good+good {
		t.Errorf("got %s", got)
	}
	for _, bad := range []string{`{"a":1,"b\n":2}`, `{"a":1,"b\\n":2,"c"":3}`, `{"d":1,"a":1,"b\n":2}`} {
		for before := range 5 {
			if _, err := rows.FromNDJSON(s, []byte(strings.Repeat(good, before)+bad)); err == nil {
				t.Errorf("%s was taken after %d good rows", bad, before)
			}
		}
	}
}

// Each of these is one byte away from a value that is read on the quick path.
func TestNearlyUsualValuesAreRefused(t *testing.T) {
	s := schemaOf(t, "z:boolean n:int d:double s:string t:timestamptz")
	const good = `{"z": true, "n": -7, "d": 0.5, "s": "more than eight bytes é", "t": "2026-02-28T10:00:00.000000Z"}`
	if got, want := readBack(t, s, mustFile(t, s, good)), strings.NewReplacer(": ", ":", ", ", ",").Replace(good)+"\n"; got != want {
		t.Errorf("got %s", got)
	}
	for right, wrongs := range map[string][]string{
		"true":  {"truee", "tru", "nulll", "1", `"true"`},
		"-7":    {"-", "-07", "7.5", "7-", "2147483648", "true", "7]"},
		"0.5":   {"0.", ".5", "00.5", "0.5.5", "-.5"},
		"é":     {"\xc3", "\t", `"`, `\`},
		"02-28": {"02-29", "0a-28", "02-2:"},
		`Z"`:    {`"`, `Z",`, "Z"},
	} {
		for _, wrong := range wrongs {
			if _, err := rows.FromNDJSON(s, []byte(strings.Replace(good, right, wrong, 1))); err == nil {
				t.Errorf("%s was taken in place of %s", wrong, right)
			}
		}
	}
}
