package rows

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// Nothing of one file, such as a bound, a count or a dictionary's entry, may get into the next.
func TestAUsedWriterMakesTheSameBytesAsANewOne(t *testing.T) {
	var s table.Schema
	for i, name := range []string{"boolean", "int", "long", "float", "double", "decimal(38,2)", "uuid", "string", "binary"} {
		typ, err := table.ParseType(name)
		if err != nil {
			t.Fatal(err)
		}
		s = append(s, table.Column{ID: table.FieldID(i + 1), Name: name, Type: typ, Required: name == "long"})
	}
	random, used, reuses := rand.New(rand.NewPCG(1, 2)), new(groupEncoder), 0
	for round := range 300 {
		b := NewBatch(s[:len(s)-round/20%2])
		b.Rows = []int{1, 2, 100, pageRows + 1}[random.IntN(4)]
		for c := range b.Columns {
			v, nulls, least := &b.Columns[c], random.IntN(3), random.IntN(200)
			for row := range b.Rows {
				switch n := least + random.IntN(50); {
				case !s[c].Required && random.IntN(2) < nulls:
					v.addNull()
				case s[c].Name == "string" && row == 0 && round%7 == 0:
					v.addBytes(make([]byte, TextPiece+1))
				case hasBytes(v.Type):
					v.addBytes(bytes.Repeat([]byte{byte(n)}, wideSize))
				case s[c].Name == "float" || s[c].Name == "double":
					v.addFloat(float64(n))
				default:
					v.addInt(int64(n))
				}
			}
		}
		repetitive, before := [][]int{nil, {1, 2, 6, 7}, {7}}[round/9%3], used.last.writer
		got, _, err := used.encode(b, repetitive...)
		want, _, newErr := new(groupEncoder).encode(b, repetitive...)
		if err != nil || newErr != nil || !bytes.Equal(got, want) {
			t.Fatalf("round %d: %d bytes from the used writer and %d from a new one: %v, %v", round, len(got), len(want), err, newErr)
		}
		if before != nil && before == used.last.writer {
			reuses++
		}
	}
	if reuses < 100 {
		t.Errorf("a writer was used again only %d times", reuses)
	}
}
