package interchange

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/turntable-db/turntable/internal/table"
)

func TestParquetCostsNoMoreThanItsBytes(t *testing.T) {
	options := []parquet.WriterOption{parquet.DataPageVersion(1), parquet.SkipPageBounds("c"), parquet.SkipPageStatistics("c")}
	of := func(node parquet.Node, size int) []byte {
		return oneColumn(t, node, []parquet.Value{parquet.ByteArrayValue(make([]byte, size))}, options...)
	}
	for name, body := range map[string][]byte{
		"a gzip page of no bytes": forged(t, of(parquet.Compressed(plainText, &parquet.Gzip), 24<<20), func(_ *format.FileMetaData, p *format.PageHeader) {
			p.UncompressedPageSize = 0
		}),
		"a zstd page of no bytes": forged(t, of(parquet.Compressed(plainText, &parquet.Zstd), 24<<20), func(_ *format.FileMetaData, p *format.PageHeader) {
			p.UncompressedPageSize = 0
		}),
		"a long header": forged(t, of(plainText, 1), func(_ *format.FileMetaData, p *format.PageHeader) {
			p.DataPageHeader.V.Statistics.MaxValue = make([]byte, 1<<20)
		}),
		"chunks that share their pages": forged(t, of(plainText, 10_000), func(f *format.FileMetaData, _ *format.PageHeader) {
			f.RowGroups = slices.Repeat(f.RowGroups, 3)
		}),
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := throughBuilder(body, columnOfType(t, "string"))
		runtime.ReadMemStats(&after)
		if taken := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, table.ErrInvalid) || taken > 20<<20 {
			t.Errorf("%s took %d MiB, and gave %v", name, taken>>20, err)
		}
	}
}

func TestReadingParquetCanBeStoppedBeforeItsFirstRow(t *testing.T) {
	body, reads := oneColumn(t, plainText, []parquet.Value{parquet.ValueOf(strings.Repeat("x", 100_000))}), 0
	options := ParquetOptions{Interrupt: func() error {
		if reads++; reads > 1 {
			return context.Canceled
		}
		return nil
	}}
	err := ReadParquet(body, columnOfType(t, "string"), options, func([]Value) error { return errors.New("a row was read") })
	if !errors.Is(err, context.Canceled) || errors.Is(err, table.ErrInvalid) {
		t.Errorf("got %v", err)
	}
}
