package scan_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

func trackedParcels(c scan.Config) *world {
	return newWorld(table.Schema{column("parcel", "long", false), column("at", "long", false), column("note", "string", false)}, c)
}

// The sizes are those at which the winners are kept, are swept several times, and must be read again.
func TestTheNewestRowsAreRightWhateverTheirSizeAndResumeAtAnyRow(t *testing.T) {
	for _, size := range []int{1, 100 << 10, 600 << 10} {
		w := trackedParcels(scan.Config{CacheBytes: 1 << 20})
		row := func(parcel, at int) string {
			return fmt.Sprintf(`{"parcel":%d,"at":%d,"note":%q}`+"\n", parcel, at, strings.Repeat("x", size))
		}
		for _, at := range []int{1, 2, 3, 4, 5, 6, 9, 7} {
			w.write(t, row(3, at)+row(0, at), row(2, at)+row(1, at))
			if at == 4 {
				w.checkpoint(t, 0, 4)
			}
		}
		winners, version := []string{row(3, 9), row(0, 9), row(2, 9), row(1, 9)}, w.snap.Head.Version
		for _, c := range []struct {
			from  table.RowID
			limit int64
			want  []string
		}{{0, -1, winners}, {0, 3, winners[:3]}, {26, -1, winners[2:]}, {25, 1, winners[1:2]}, {28, -1, nil}} {
			q := scan.Query{Where: []string{"parcel.in.[0,1,2,3,4]"}, Newest: "parcel", By: "at", Limit: c.limit}
			if c.from > 0 {
				q.Version, q.FromRow = &version, &c.from
			}
			if got, err := w.query(t, q); err != nil || got != strings.Join(c.want, "") {
				t.Errorf("notes of %d bytes, from row %d, limit %d: %v, %s", size, c.from, c.limit, err, strings.ReplaceAll(got, "x", ""))
			}
		}
		_, err := w.query(t, scan.Query{Where: []string{"parcel.in.[0,1,2,3]"}, Newest: "parcel", By: "note", Limit: -1})
		if tooLarge := 4*size > 1<<20; errors.Is(err, table.ErrInvalid) != tooLarge {
			t.Errorf("by notes of %d bytes: %v", size, err)
		}
	}
}

func TestTheNewestRowCanGoByWhatTheReadDoesNotOtherwiseName(t *testing.T) {
	w := newWorld(table.Schema{column("parcel", "long", false), column("n", "long", false), column("seen", "struct<at:long>", false)}, scan.Config{CacheBytes: 1 << 20})
	w.write(t, `{"parcel":1,"n":1,"seen":{"at":9}}`+"\n"+`{"parcel":1,"n":2,"seen":{"at":3}}`+"\n"+`{"parcel":1,"n":3}`+"\n")
	for range 2 {
		for by, n := range map[string]int{"seen.at": 1, "_turntable_timestamp": 3} {
			got, err := w.query(t, scan.Query{Where: []string{"parcel.eq.1"}, Columns: []string{"n"}, Newest: "parcel", By: by, Limit: -1})
			if err != nil || got != fmt.Sprintf(`{"n":%d}`+"\n", n) {
				t.Errorf("by %s: %v, %s", by, err, got)
			}
		}
		w.write(t, `{"parcel":2}`+"\n")
		w.checkpoint(t, 0, 1)
	}
}

// BenchmarkNewest compares a plain lookup with that of the newest row, among 400,000 rows.
func BenchmarkNewest(b *testing.B) {
	const total, files = 400_000, 10
	for _, c := range []struct{ scans, asked int }{{1, 1}, {10, 1}, {10, 200}, {10_000, 1}} {
		w, parcels := trackedParcels(scan.Config{}), total/c.scans
		for f := range files {
			var body strings.Builder
			for n := f * total / files; n < (f+1)*total/files; n++ {
				fmt.Fprintf(&body, `{"parcel":%d,"at":%d,"note":"scanned at door %d"}`+"\n", n*7919%parcels, n, n%97)
			}
			w.write(b, body.String())
			w.checkpoint(b, 0, 1)
		}
		for _, mib := range []int64{0, 256} {
			w.Scanner = scan.New(scan.Config{Catalog: w, Store: w, Archive: w, CacheBytes: mib << 20, IndexBytes: mib << 20})
			lookUp := func(q scan.Query) {
				var list []string
				for range c.asked {
					list = append(list, fmt.Sprint(rand.IntN(parcels)))
				}
				q.Where, q.Limit = []string{"parcel.in.[" + strings.Join(list, ",") + "]"}, -1
				if got, err := w.query(b, q); err != nil || got == "" {
					b.Fatal(err)
				}
			}
			for range mib {
				lookUp(scan.Query{})
			}
			for _, q := range []scan.Query{{}, {Newest: "parcel", By: "at"}} {
				b.Run(fmt.Sprintf("%d parcels of %d scans/%d MiB/newest=%s", c.asked, c.scans, mib, q.Newest), func(b *testing.B) {
					b.ReportAllocs()
					began := cpuTime(b)
					for b.Loop() {
						lookUp(q)
					}
					b.ReportMetric(float64(cpuTime(b)-began)/float64(b.N), "cpu-ns/op")
				})
			}
		}
	}
}
