package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/client"
)

// DuckDB wrote the files, with PARQUET_VERSION v2: 1,000 INTEGERs that are hashes, or that count up.
func TestDeltasOfOver32BitsAreRefused(t *testing.T) {
	for name, want := range map[string]error{"wide-deltas": errWideDeltas, "narrow-deltas": nil} {
		file, err := os.ReadFile("testdata/" + name + ".parquet")
		if err != nil {
			t.Fatal(err)
		}
		if _, err := openParquet(bytes.NewReader(file), int64(len(file))); !errors.Is(err, want) {
			t.Errorf("%s: got %v, want %v", name, err, want)
		}
	}
}

type deltaRow struct {
	N int32 `parquet:"n,delta"`
	O int32 `parquet:"o,optional,delta"` // null if it is 0
}

func TestDeltasOf32BitsAreRead(t *testing.T) {
	var all []deltaRow
	for i := range uint32(5000) {
		all = append(all, deltaRow{N: int32(i * 2654435761)})
		if i%3 == 0 && i > 2000 {
			all[i].O = all[i].N
		}
	}
	for _, version := range []int{1, 2} {
		var file bytes.Buffer
		err := parquet.Write(&file, all, parquet.DataPageVersion(version), parquet.PageBufferSize(1000), parquet.Compression(&parquet.Snappy))
		if err == nil {
			_, err = openParquet(bytes.NewReader(file.Bytes()), int64(file.Len()))
		}
		if err != nil {
			t.Errorf("pages of version %d: %v", version, err)
		}
	}
}

type shrinking struct{ bytes []byte }

func (s *shrinking) ReadAt(p []byte, at int64) (int, error) {
	return bytes.NewReader(s.bytes).ReadAt(p, at)
}

func TestParquetThatIsCutShortWhileItIsReadIsAnError(t *testing.T) {
	var out bytes.Buffer
	if err := parquet.Write(&out, make([]struct{ N int64 }, 20), parquet.MaxRowsPerRowGroup(10)); err != nil {
		t.Fatal(err)
	}
	file := &shrinking{out.Bytes()}
	whole, err := parquet.OpenFile(file, int64(out.Len()))
	in, openErr := openParquet(file, int64(out.Len()))
	if err != nil || openErr != nil {
		t.Fatal(err, openErr)
	}
	file.bytes = file.bytes[:whole.Metadata().RowGroups[1].Columns[0].MetaData.DataPageOffset]
	in.parquet.start(client.Table{}, nil)
	defer in.parquet.stop()
	if _, err := in.next(); err == nil || !strings.Contains(err.Error(), "after 10 of the 20 rows") {
		t.Errorf("got %v", err)
	}
}

func TestADuplicateOfItsOwnAttemptCountsAsLoaded(t *testing.T) {
	for landedIn, want := range map[string]Progress{"8": {Rows: 1}, "7": {Repeated: 1, Resent: true}} {
		var writes atomic.Int32
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodPost {
				_, _ = io.WriteString(w, `{"name":"t","version":7}`)
			} else if writes.Add(1) == 1 {
				w.WriteHeader(http.StatusBadGateway)
			} else {
				_, _ = io.WriteString(w, `{"rows":1,"duplicate":true,"version":`+landedIn+`}`)
			}
		}))
		defer node.Close()
		c, _ := client.New(client.Config{URLs: []string{node.URL}})
		var got Progress
		l := Loader{Client: c, Table: "t", Stdin: strings.NewReader("n\n1\n"), Progress: func(p Progress) { got = p }}
		if err := l.Load(t.Context(), []string{Stdin}); err != nil || got.Rows != want.Rows || got.Repeated != want.Repeated || got.Resent != want.Resent {
			t.Errorf("a duplicate in version %s: %+v, %v", landedIn, got, err)
		}
	}
}

func TestARetryDoesNotTakeALookAlikesWriteForItsOwn(t *testing.T) {
	file := filepath.Join(t.TempDir(), "counts.csv")
	if err := os.WriteFile(file, []byte("n\n1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	var writes atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			_, _ = io.WriteString(w, `{"name":"t","version":7,"note":{"host":"elsewhere","finished":true}}`)
		} else if writes.Add(1) == 1 {
			w.WriteHeader(http.StatusBadGateway)
		} else {
			_, _ = io.WriteString(w, `{"rows":1,"duplicate":true,"version":8}`)
		}
	}))
	defer node.Close()
	c, _ := client.New(client.Config{URLs: []string{node.URL}})
	l := Loader{Client: c, Table: "t", Progress: func(Progress) {}}
	if err := l.Load(t.Context(), []string{file}); err == nil || !strings.Contains(err.Error(), "--same-file") {
		t.Errorf("the load ended with %v", err)
	}
}

func TestALoadThatWaitsForItsInputCanBeStopped(t *testing.T) {
	silent, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	l := Loader{Stdin: silent, Inferring: func(string) {}}
	if _, err := l.Infer(ctx, []string{Stdin}); !errors.Is(err, context.Canceled) {
		t.Error(err)
	}
}

func TestALongFileDoesNotTakeOverALoadWhoseNoteIsDamaged(t *testing.T) {
	file := filepath.Join(t.TempDir(), "counts.csv")
	if err := os.WriteFile(file, []byte("n\n"+strings.Repeat("1234567\n", batchSize/7)), 0o600); err != nil {
		t.Fatal(err)
	}
	var writes atomic.Int32
	var notes sync.Map
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		note, found := notes.Load(r.URL.Path)
		switch {
		case r.Method == http.MethodPost:
			writes.Add(1)
			_, _ = io.WriteString(w, `{"rows":1,"duplicate":true,"version":7}`)
		case r.Method == http.MethodPut:
			notes.Store(r.URL.Path, string(body))
			_, _ = io.WriteString(w, `{}`)
		case found:
			_, _ = fmt.Fprint(w, note)
		case writes.Load() > 0: // Only the owner's note is read after the first write.
			_, _ = io.WriteString(w, `{"note":{"damaged":true}}`)
		default:
			_, _ = io.WriteString(w, `{"name":"t","version":7}`)
		}
	}))
	defer node.Close()
	c, _ := client.New(client.Config{URLs: []string{node.URL}})
	l := Loader{Client: c, Table: "t", Progress: func(Progress) {}}
	if err := l.Load(t.Context(), []string{file}); err == nil || !strings.Contains(err.Error(), "--same-file") {
		t.Errorf("it counts as loaded: %v", err)
	}
	l.SameFile = true
	if err := l.Load(t.Context(), []string{file}); err != nil {
		t.Errorf("as the same file: %v", err)
	}
}
