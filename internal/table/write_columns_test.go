package table_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

// convoy returns a record of writes like the peak day's.
func convoy(writes int) table.Record {
	r := table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, MadeIn: 1}
	random, offset := rand.New(rand.NewPCG(1, 2)), int64(0)
	for i := range writes {
		w := table.Write{
			Name:   table.Name{Kind: table.ByProducer, Key: fmt.Sprintf("depot-%d-3w5e11264sgsf", random.IntN(1e6)), Sequence: random.Uint64N(300)},
			Digest: random.Uint64(), Rows: 1 + random.Int64N(9),
			File: table.File{Object: "packs/1", Offset: offset, Length: 100 + random.Int64N(500), Checksum: random.Uint32()},
		}
		w.Attempt.Origin = table.Incarnation(i / 16 % 12)
		w.Attempt.Serial = 1e7 + 1e4*uint64(w.Attempt.Origin) + uint64(i)
		if offset += w.File.Length; random.IntN(2) == 0 {
			w.Name, offset = table.Name{Kind: table.ByKey, Key: fmt.Sprintf("%s:%x-%x", w.Name.Key, random.Uint64(), random.Uint64())}, offset+500
		}
		r.Writes = append(r.Writes, w)
	}
	return r
}

func mustKeep(t *testing.T, r table.Record) {
	t.Helper()
	if got, err := table.Unmarshal(table.Marshal(r.CatalogProto()), table.RecordFromProto); err != nil || !reflect.DeepEqual(got, r) {
		t.Fatalf("%+v came back as %+v: %v", r, got, err)
	}
}

// Any field that a Write has, or gets later, must come back.
func TestWritesByColumnKeepEveryField(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		r := convoy(1 + random.IntN(30))
		for range random.IntN(8) {
			field := reflect.ValueOf(&r.Writes[random.IntN(len(r.Writes))]).Elem()
			for field.Kind() == reflect.Struct {
				field = field.Field(random.IntN(field.NumField()))
			}
			switch {
			case random.IntN(3) == 0 || field.Type() == reflect.TypeFor[table.NameKind]():
				field.SetZero()
			case field.CanInt():
				field.SetInt(math.MaxInt64 >> (64 - field.Type().Bits()))
			case field.CanUint():
				field.SetUint(math.MaxUint64)
			default:
				field.SetString("\x00é")
			}
		}
		mustKeep(t, r)
	}
}

func TestWritesAreByColumnOnlyFromFormatLanesOnAndTakeHalfTheBytes(t *testing.T) {
	r := convoy(800)
	mustKeep(t, r)
	pbtest.RefusesUnknownFields(t, table.RecordFromProto, r.CatalogProto())
	if plain, packed := len(table.Marshal(r.Proto())), len(table.Marshal(r.CatalogProto())); packed > plain/2 {
		t.Errorf("they take %d bytes in place of %d", packed, plain)
	}
	if r.MadeIn = 0; r.CatalogProto().WriteColumns != nil {
		t.Error("the last release could not read it")
	}
}

func FuzzWritesByColumn(f *testing.F) {
	pbtest.Fuzz(f, (*table.Record).CatalogProto, table.RecordFromProto, convoy(6))
}

func BenchmarkWritesByColumn(b *testing.B) {
	for _, writes := range []int{4, 24, 800} {
		r := convoy(writes)
		for name, encode := range map[string]func() *pb.Record{"plain": r.Proto, "columns": r.CatalogProto} {
			stored := table.Marshal(encode())
			b.Run(fmt.Sprint(writes, "/", name, "/encode"), func(b *testing.B) {
				for b.Loop() {
					table.Marshal(encode())
				}
				b.ReportMetric(float64(len(stored))/float64(writes), "bytes/write")
			})
			b.Run(fmt.Sprint(writes, "/", name, "/decode"), func(b *testing.B) {
				for b.Loop() {
					_, _ = table.Unmarshal(stored, table.RecordFromProto)
				}
			})
		}
	}
}
