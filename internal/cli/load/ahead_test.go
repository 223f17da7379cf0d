package load

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// fileOfBatches has one batch for each value of v.
func fileOfBatches(t *testing.T, values ...string) (path string, lines []string) {
	t.Helper()
	for _, v := range values {
		lines = append(lines, fmt.Sprintf(`{"v":%s,"pad":"%s"}`+"\n", v, strings.Repeat("x", batchSize)))
	}
	path = filepath.Join(t.TempDir(), "rows.ndjson")
	if err := os.WriteFile(path, []byte(strings.Join(lines, "")), 0o600); err != nil {
		t.Fatal(err)
	}
	return path, lines
}

func TestBatchesThatWereReadAheadGoInOrderUpToTheFirstBadOne(t *testing.T) {
	path, lines := fileOfBatches(t, "1", "2", "3", "16777217", "5", "16777219", "7", "8", "9", "10")
	var mu sync.Mutex
	var sent strings.Builder
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Method == http.MethodPost {
			_, _ = io.Copy(&sent, r.Body)
		}
		if strings.HasSuffix(r.URL.Path, "/versions") {
			w.Header().Set("Turntable-Version", "7")
			return
		}
		_, _ = io.WriteString(w, `{"name":"t","version":7,"rows":1,"columns":[{"name":"v","type":"float"}]}`)
	}))
	defer node.Close()
	c, _ := client.New(client.Config{URLs: []string{node.URL}})
	l := Loader{Client: c, Table: "t", Progress: func(Progress) {}}
	if got := fmt.Sprint(l.Load(t.Context(), []string{path})); !strings.Contains(got, "round 16777217") || !strings.Contains(got, "before line 4 are loaded") {
		t.Errorf("the load ended with %s", got)
	}
	mu.Lock()
	defer mu.Unlock()
	if sent.String() != strings.Join(lines[:3], "") {
		t.Errorf("the %d bytes that were sent are not the first three lines", sent.Len())
	}
}

func TestInferenceSeesTheBatchesThatWereReadAhead(t *testing.T) {
	for _, c := range []struct {
		last, want string
		divert     bool
	}{
		{"1.5", "v double", false},
		{"1.5,", "line 3 is no JSON object", false},
		{"\"M\xfcller\"", "line 3 is not valid UTF-8", false},
		{"1.5,", "v long", true},
	} {
		path, _ := fileOfBatches(t, "1", "2", c.last)
		l := Loader{Divert: c.divert, Inferring: func(string) {}}
		if got := fmt.Sprint(l.Infer(t.Context(), []string{path})); !strings.Contains(got, c.want) {
			t.Errorf("%q: got %s, want %s", c.last, got, c.want)
		}
	}
}

func FuzzAShortNumberIsOneToANode(f *testing.F) {
	for _, text := range []string{"0", "-0", "-0.00", "0.001", "120", "-12.50", "999999999999999", "9007199254740993", "007", "00.5", "1.", ".5", "1.5e400", "1.2.3", "-"} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		whole, scale, ok := shortNumber(text)
		if !ok {
			return
		}
		if n := parseNumber(text); !isQuantity(text) || !keepsDigits(text) || n.point > whole || n.scale > scale {
			t.Errorf("%s is taken for a number of %d digits and %d decimals", text, whole, scale)
		}
		for kind, claimed := range map[table.Primitive]bool{table.Double: true, table.Long: scale == 0} {
			slot := rows.NewBuilder(table.Schema{{Name: "v", Type: table.Type{Primitive: kind}}}).Slot(0)
			if err := interchange.AddText(slot, text); claimed && err != nil {
				t.Error(err)
			}
		}
	})
}
