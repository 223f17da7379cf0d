package removal

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// mixed is a table that is written at both doors, with good and bad records, and deleted from.
type mixed struct {
	*site
	all *cluster.Caller

	mu      sync.Mutex
	batches int32
	landed  map[int32]uint64 // the version of each acknowledged batch
	offsets map[int32]int64  // in place of that, for Kafka's
}

const (
	rowsInBatch, rejectsInBatch = 3, 2
	// Each value is the upper bound of its column, so it is also in footers and manifests.
	doomedRow, doomedReject, doomedColumn = "zQx7-row-Zp3", "zQx7-reject-Zp3", "zQx7-column-Zp3"
)

// records returns a new batch. Its row 0 is to be deleted, and so are the rejects of the early versions.
func (m *mixed) records(early bool) (batch int32, records [][]byte) {
	m.mu.Lock()
	m.batches++
	batch = m.batches
	m.mu.Unlock()
	word, extra := "kept", ""
	if early {
		word, extra = doomedReject, `,"extra":"`+doomedColumn+`"`
	}
	for _, format := range []string{
		`{"batch":%d,"n":0,"parcel":"` + doomedRow + `"}`,
		`{"batch":%d,"parcel":"half","n":"` + word + `"}`,
		`{"batch":%d,"n":1,"parcel":"a"` + extra + `}`,
		`{"batch":%d,"n":9,"parcel":"` + word + `"} and more`,
		`{"batch":%d,"n":2}`,
	} {
		records = append(records, fmt.Appendf(nil, format, batch))
	}
	return batch, records
}

func (m *mixed) acknowledged(batch int32, version uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.landed[batch] = version
}

// insist sends a request to one node after another, until it gets a 200.
func (m *mixed) insist(method, path, key, body string) (r receipt) {
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		a := m.all.Call(method, path, body, "Idempotency-Key", key)
		if a.Status == http.StatusOK {
			must(0, json.Unmarshal([]byte(a.Body), &r))
			return r
		}
		if a.Status != 0 && a.Status < http.StatusTooManyRequests || time.Since(began) > patience {
			m.t.Errorf("%s %s: %v", method, path, a)
			return r
		}
	}
}

func (m *mixed) post(ctx context.Context, early bool) {
	for ctx.Err() == nil {
		batch, records := m.records(early)
		r := m.insist("POST", divertPath, fmt.Sprint(batch), string(bytes.Join(records, []byte("\n"))))
		if r.Rows != rowsInBatch || r.Rejected != rejectsInBatch {
			m.t.Errorf("batch %d got %+v", batch, r)
		}
		m.acknowledged(batch, r.Version)
	}
}

func (m *mixed) produce(ctx context.Context, early bool) {
	var conn *producer.Conn
	next := producer.Batch{Topic: scans, ID: -1, Time: time.Now()}
	try := func() (offset int64, err error) {
		if conn == nil {
			nodes := m.Info().Role(up.RoleNode)
			raw, err := net.Dial("tcp", nodes[rand.N(len(nodes))].Kafka)
			if err != nil {
				return 0, err
			}
			conn = producer.New(raw)
			conn.SetDeadline(time.Now().Add(2 * time.Second))
			if err := conn.SignIn(m.all.Token); err != nil {
				return 0, err
			}
		}
		if next.ID < 0 {
			id, err := conn.NewID()
			if err != nil {
				return 0, err
			}
			next.ID = id
		}
		answer, err := conn.Produce(next.Request(time.Second))
		return answer.BaseOffset, cmp.Or(err, kerr.ErrorForCode(answer.ErrorCode))
	}
	for ; ctx.Err() == nil; next.Sequence += rowsInBatch + rejectsInBatch {
		var batch int32
		batch, next.Values = m.records(early)
		offset, err := try()
		for began := time.Now(); err != nil; offset, err = try() {
			if time.Since(began) > patience {
				m.t.Errorf("batch %d: %v", batch, err)
				return
			}
			if conn != nil {
				conn.Close()
			}
			conn = nil
			time.Sleep(20 * time.Millisecond)
		}
		m.mu.Lock()
		m.offsets[batch] = offset
		m.mu.Unlock()
	}
	if conn != nil {
		conn.Close()
	}
}

// underFaults runs the writers and more, while each part in turn is killed or paused.
func (m *mixed) underFaults(early bool, more func(context.Context)) {
	ctx, stop := context.WithCancel(m.t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for range 2 {
		load.Go(func() { m.post(ctx, early) })
		load.Go(func() { m.produce(ctx, early) })
	}
	load.Go(func() { more(ctx) })
	for _, part := range []string{"node-1", "store", "node-2", "catalog-1", "node-3"} {
		time.Sleep(time.Second)
		m.Pause(part)
		time.Sleep(time.Second + rand.N(time.Second))
		m.Resume(part)
		time.Sleep(time.Second)
		m.Kill(part)
		m.Restart(part)
		m.AwaitReady(patience, part)
	}
	m.AwaitReady(patience, "node-1", "node-2", "node-3")
}

// expectModel demands rows 1 and 2 of each batch once, and the rejects of the batches that landed above a version.
func (m *mixed) expectModel(rejectsAfter uint64) {
	m.t.Helper()
	versions := m.Caller("node-1", patience).VersionsByOffset(m.t, scans)
	for batch, offset := range m.offsets {
		if m.landed[batch] = versions[offset]; versions[offset] == 0 {
			m.t.Fatalf("batch %d was told the offset %d, at which no write begins", batch, offset)
		}
	}
	rows, rejects := map[int32][]int32{}, map[int32]int{}
	for _, row := range m.read(client.Query{}) {
		rows[row.Batch] = append(rows[row.Batch], row.N)
	}
	for line := range strings.Lines(m.expect(http.StatusOK, "GET", rejectsPath, "", "")) {
		var reject struct {
			Version uint64
			Record  []byte
		}
		var batch int32
		must(0, json.Unmarshal([]byte(line), &reject))
		must(fmt.Sscanf(string(reject.Record), `{"batch":%d`, &batch))
		if rejects[batch]++; reject.Version != m.landed[batch] {
			m.t.Fatalf("batch %d was acknowledged in version %d, but has the reject %s", batch, m.landed[batch], line)
		}
	}
	for batch, version := range m.landed {
		want := rejectsInBatch
		if version <= rejectsAfter {
			want = 0
		}
		if !slices.Equal(rows[batch], []int32{1, 2}) || rejects[batch] != want {
			m.t.Fatalf("batch %d, of version %d, has the rows %v and %d rejects", batch, version, rows[batch], rejects[batch])
		}
	}
	if len(rows) != len(m.landed) {
		m.t.Errorf("%d batches were acknowledged, and %d are there", len(m.landed), len(rows))
	}
	m.verify()
}

// Rows, rejects and a column are erased from one table at once, while it is written and its nodes fail.
func TestRowsAndRejectsStayRightThroughErasureFaultsAnUndropAndARestore(t *testing.T) {
	const epoch, within = 300 * time.Millisecond, 120
	s := start(t, up.Config{}, epoch, within)
	m := &mixed{site: s, all: cluster.NewCaller(s.Info().NodeURLs(), s.Info().Token, 2*time.Second), landed: map[int32]uint64{}, offsets: map[int32]int64{}}
	s.expect(http.StatusCreated, "POST", "/v1/tables/scans/columns", "", `{"name":"extra","type":"string"}`)
	must(s.client.SetRetention(t.Context(), scans, &client.Retention{Column: "at", Keep: "1h"}))

	deletes := 0
	remove := func(path string) receipt {
		deletes++
		return m.insist("DELETE", path, fmt.Sprint("delete-", deletes), "")
	}
	const doomedRows = "/v1/tables/scans/rows?where=n.eq.0&keep_copies=true"
	m.underFaults(true, func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
			remove(doomedRows)
		}
	})
	early := remove(doomedRows).Version
	m.expectModel(0)

	s.expect(http.StatusNoContent, "DELETE", "/v1/tables/scans/columns/extra?keep_copies=true", "", "")
	m.underFaults(false, func(ctx context.Context) {
		for step := uint64(1); ctx.Err() == nil; step++ {
			remove(fmt.Sprint(rejectsPath, "?where=version.le.", min(early, early*step/30)))
			remove(doomedRows)
			time.Sleep(300 * time.Millisecond)
		}
	})
	remove(fmt.Sprint(rejectsPath, "?where=version.le.", early))
	remove(doomedRows)
	began := time.Now()
	m.expectModel(early)
	t.Logf("%d batches and %d deletes", len(m.landed), deletes)

	s.expect(http.StatusNoContent, "DELETE", "/v1/tables/scans", "", "")
	s.expect(http.StatusOK, "POST", "/v1/tables/scans/undrop", "", "")
	for _, value := range []string{doomedColumn, doomedReject, doomedRow} {
		s.awaitGone(value, began, within*epoch)
	}
	m.expectModel(early)

	file := filepath.Join(t.TempDir(), "backup")
	must(s.command("", "backup", file))
	s.Terminate("node-2", "node-3")
	s.restore(file)
	m.expectModel(early)
}
