package rebase

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/twmb/avro"
	"github.com/twmb/avro/ocf"

	"github.com/turntable-db/turntable/internal/table"
)

// The sizes are small enough for a library that is let at these schemas to come back.
func TestASchemasDefaultsAreNeverExpanded(t *testing.T) {
	doubling := `{"type":"record","name":"r0","fields":[{"name":"s","type":"string","default":"` + strings.Repeat("x", 1000) + `"}]}`
	for i := 1; i <= 14; i++ {
		doubling = fmt.Sprintf(`{"type":"record","name":"r%d","fields":[{"name":"a","type":%s,"default":{}},{"name":"b","type":"r%d","default":{}}]}`, i, doubling, i-1)
	}
	ambiguous := `{"type":"record","name":"m","fields":[{"name":"f","default":` + strings.Repeat(`{"n":`, 9) + "1" + strings.Repeat("}", 9) +
		`,"type":{"type":"record","name":"A","fields":[{"name":"n","type":["A",{"type":"record","name":"B","fields":[{"name":"n","type":["A","B"]}]}]}]}}]}`
	for name, schema := range map[string]string{"doubling": doubling, "ambiguous": ambiguous} {
		s := newSite()
		header := binary.AppendVarint([]byte("Obj\x01\x02\x16avro.schema"), int64(len(schema)))
		s.objects[folder+"list"] = append(append(header, schema...), make([]byte, 17)...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := readAvro(t.Context(), &Change{Commit: Commit{Store: s, Bucket: bucket, Staging: staging}}, bucket+folder+"list", func(listEntry) error { return nil })
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, table.ErrInvalid) || taken > 1<<20 {
			t.Errorf("%s took %d MiB, and gave %v", name, taken>>20, err)
		}
	}
}

// FuzzAvroHeader holds readAvroHeader against the library.
func FuzzAvroHeader(f *testing.F) {
	var seed bytes.Buffer
	must(0, must(ocf.NewWriter(&seed, avro.MustParse(`["null",{"type":"array","items":{"type":"int"}}]`), ocf.WithCodec(ocf.DeflateCodec(1)))).Close())
	f.Add(seed.Bytes())
	f.Add([]byte("Obj\x01\x01\x24\x16avro.schema\x0a\"int\"\x000123456789abcdef"))
	f.Fuzz(func(t *testing.T, file []byte) {
		meta, _, err := readAvroHeader(file)
		if bare, err := withBareHeader(file); err == nil {
			_, _ = io.Copy(io.Discard, bare)
		}
		r, theirs := ocf.NewReader(bytes.NewReader(file))
		if theirs != nil {
			return
		}
		defer r.Close()
		for _, key := range []string{"avro.schema", "avro.codec"} {
			if err != nil || !bytes.Equal(meta[key], r.Metadata()[key]) {
				t.Fatalf("%s is %q (%v), and to the library %q", key, meta[key], err, r.Metadata()[key])
			}
		}
	})
}
