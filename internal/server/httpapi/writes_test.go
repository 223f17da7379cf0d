package httpapi

import (
	"bytes"
	"context"
	"net/http"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

const postWrites, toScans = "POST /v1/writes", `{"_turntable_write":{"table":"scans"}}` + "\n"

func TestAFaultyHeadingSpoilsOnlyItsOwnWrite(t *testing.T) {
	f := serve(t)
	for _, fields := range []string{
		`{"table":"scans","kee":"k"}}`, `{"table":"scans","key":""}}`, `{"table":"scans","key":7}}`, `{"table":"scans","producer":"p"}}`,
		`{"table":"scans","producer":"p","sequence":1.5}}`, `{"table":"scans","key":"k","producer":"p","sequence":1}}`, `{"table":"scans","generation":"x"}}`,
		`{"table":"Scans"}}`, `{}}`, `null}`, `{"table":"scans"`, `{"table":"scans"},"parcel":"p"}`, `{"table":"scans"}}{"parcel":"p"}`,
		`{"table":"scans"` + strings.Repeat(" ", maxHeadingSize) + `}}`,
	} {
		body := toScans + oneRow + ` { "_turntable_write": ` + fields + "\r\n" + oneRow + toScans + oneRow
		lines := strings.Split(f.send(t, postWrites, body).expect(t, http.StatusOK).body, "\n")
		if len(lines) != 4 || !strings.Contains(lines[0], `"rows":1,`) || !strings.Contains(lines[1], `"status":400`) || !strings.Contains(lines[2], `"rows":1,`) {
			t.Errorf("%.80s: got %q", fields, lines)
		}
	}
}

func TestABundleIsRefusedWholeOnlyBeforeAnyWrite(t *testing.T) {
	f := serve(t)
	f.send(t, postWrites, "").expect(t, 400, "must begin")
	f.send(t, postWrites, oneRow+toScans+oneRow).expect(t, 400, "must begin", notWritten)
	f.send(t, postWrites, toScans+oneRow, "Content-Type", csvType).expect(t, 415)
	f.send(t, postWrites, toScans+oneRow, "Authorization", "Bearer reader").expect(t, 403)
	f.send(t, postWrites, toScans+oneRow, "Idempotency-Key", "k").expect(t, 400, "Idempotency-Key")
	f.send(t, postWrites, strings.Repeat(toScans+oneRow, maxBundled+1)).expect(t, 413, "10000 writes")
	f.send(t, postWrites, toScans+strings.Repeat(oneRow, testMaxBody/len(oneRow))).expect(t, 413)
	f.handler.bundles.SetSize(10*bundledCost, 0)
	release, _ := f.handler.bundles.Take(t.Context(), 1)
	f.send(t, postWrites, strings.Repeat(toScans+oneRow, 10)).expect(t, 429, notWritten)
	release()
	f.with(func() {
		if len(f.names) > 0 {
			t.Errorf("%d writes landed", len(f.names))
		}
	})
}

func TestEachLineSaysWhetherItsWriteMayLand(t *testing.T) {
	f := serve(t)
	for err, parts := range map[error][]string{
		table.ErrOutcomeUnknown: {`"status":504`, `"outcome":"unknown"`},
		table.ErrBusy:           {`"status":429`, `"outcome":"not_written"`, `"retry_after":1`},
	} {
		f.with(func() { f.writeErr = err })
		f.send(t, postWrites, toScans+oneRow).expect(t, 200, parts...)
	}
	if f.InProgress() != 0 || f.handler.bundles.Held() != 0 {
		t.Errorf("%d writes and %d bytes are still charged", f.InProgress(), f.handler.bundles.Held())
	}
}

func TestCallsThatWaitDoNotHoldUpTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sum atomic.Int64
		began := time.Now()
		oneByOne(1000, time.Millisecond, func(i int) {
			time.Sleep(time.Duration(i%2) * time.Second)
			sum.Add(int64(i))
		})
		if took := time.Since(began); sum.Load() != 999*500 || took > 1020*time.Millisecond {
			t.Errorf("the calls add up to %d, and took %v", sum.Load(), took)
		}
	})
}

// FuzzSplit checks that no byte is lost or moved, and that no write has another's heading among its rows.
func FuzzSplit(f *testing.F) {
	f.Add([]byte("\n" + toScans + oneRow + "\n" + toScans + toScans + oneRow + oneRow))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		sections, err := split(bundle)
		var joined []byte
		for _, s := range sections {
			_, _ = parseHeading(s.heading)
			joined = append(append(joined, s.heading...), s.rows...)
			for line := range bytes.Lines(s.rows) {
				if isHeading(line) {
					t.Fatalf("%q is among a write's rows", line)
				}
			}
		}
		if before, ok := bytes.CutSuffix(bundle, joined); err == nil && (!ok || len(bytes.Trim(before, "\ufeff \t\r\n")) > 0) {
			t.Fatalf("the sections add up to %q", joined)
		}
	})
}

const usualHeading = `{"_turntable_write": {"table": "scans", "producer": "depot-7", "sequence": 41, "generation": "3.0"}}` + "\n"

func FuzzHeading(f *testing.F) {
	f.Add([]byte(usualHeading))
	f.Add([]byte(`{"_turntable_write":{"key":"a","key":"b\u0041","sequence":01}}` + "\r\n"))
	if _, ok := plainHeading(cursor(usualHeading)); !ok {
		f.Error("the usual heading is not read as a plain one")
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		if got, ok := plainHeading(line); ok {
			if want, err := decodeHeading(line); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("got %+v, but encoding/json has %+v and %v", got, want, err)
			}
		}
	})
}

// repeating calls every write a repeat, and counts the reads of a slow catalog.
type repeating struct {
	*fake
	reads atomic.Int64
}

func (*repeating) Submit(*write.Write) write.Outcome {
	return ended{receipt: table.Receipt{Version: 1, Duplicate: true}}
}

func (r *repeating) ReadID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error) {
	r.reads.Add(1)
	time.Sleep(100 * time.Millisecond)
	return r.fake.ReadID(ctx, id, after)
}

func TestTheRepeatsOfABundleShareTheirReadsOfTheCatalog(t *testing.T) {
	f, config := newFake()
	f.url = listen(t, newServer(New(config)))
	f.send(t, postRows, oneRow).expect(t, 200)
	node := &repeating{fake: f}
	config.Writes, config.Catalog = node, node
	f.url = listen(t, newServer(New(config)))
	for _, query := range []string{"", "?bad_rows=divert"} {
		answer := f.send(t, postWrites+query, strings.Repeat(toScans+oneRow, 1000)).body
		if repeats, reads := strings.Count(answer, `"duplicate":true`), node.reads.Swap(0); repeats != 1000 || reads > 100 {
			t.Errorf("%q: %d repeats took %d reads", query, repeats, reads)
		}
	}
}

func TestNoHeadingIsTakenForARow(t *testing.T) {
	for line, want := range map[string]int{
		"\ufeff" + `{"_turntable_write": {"table": "vans"}}`: 2,
		`{"\u005fturntable_write": {"table": "vans"}}`:       0,
		`{"id": 1, "_turntable_write": {"table": "vans"}}`:   0,
		`{"id": 1}{"_turntable_write": {"table": "vans"}}`:   0,
		`{"note": {"_turntable_write": "\u0061"}}`:           1,
	} {
		if sections, err := split([]byte(toScans + oneRow + line + "\n" + oneRow)); len(sections) != want || (err != nil) != (want == 0) {
			t.Errorf("with %s there are %d writes (%v)", line, len(sections), err)
		}
	}
}
