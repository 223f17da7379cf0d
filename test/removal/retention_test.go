package removal

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// The rows are older than the rule, so their file goes with the first round of erasure.
func TestRetentionTakesOnlyOldRows(t *testing.T) {
	s := start(t, up.Config{}, 200*time.Millisecond, 120)
	ago := func(d time.Duration) *time.Time { return new(time.Now().Add(-d)) }
	s.awaitArchived(s.append(scan{N: 1, At: ago(3 * time.Hour)}, scan{N: 2, At: ago(2 * time.Hour)}).Version)
	s.awaitArchived(s.append(scan{N: 3, At: ago(2 * time.Hour)}, scan{N: 4}).Version)
	s.append(scan{N: 5, At: ago(50 * time.Minute)}, scan{N: 6, At: ago(61 * time.Minute)}, scan{N: 7, At: ago(-time.Hour)})
	whole := s.manifest().Files[0].Object
	must(s.command("", "retain", scans, "--column", "at", "--keep", "1h", "--yes"))
	cluster.Eventually(t, patience, func() error {
		if f := s.manifest().Files[0]; f.Object == whole {
			return fmt.Errorf("%s is still listed", f.Object)
		}
		return nil
	})
	var left []int32
	for _, row := range s.read(client.Query{}) {
		left = append(left, row.N)
	}
	if described := must(s.client.Table(t.Context(), scans)); !slices.Equal(left, []int32{4, 5, 7}) || described.Rows != 3 ||
		*described.Retention != (client.Retention{Column: "at", Keep: "1h"}) {
		t.Errorf("%+v has the rows %v", described, left)
	}
	if status := s.expect(200, "GET", "/v1/status", "", ""); !strings.Contains(status, `"keep_seconds":3600`) {
		t.Errorf("the status page would not show the rule: %s", status)
	}
	s.verify()

	must(s.command("", "retain", scans, "--off"))
	s.awaitArchived(s.append(scan{N: 8, At: ago(9 * time.Hour)}).Version)
	if rows := s.read(client.Query{}); len(rows) != 4 {
		t.Errorf("without a rule the table has %v", rows)
	}
}

// Expired rows stay until they are erased, so each window has several periods of erasure.
func TestATableAtSteadyLoadStaysLevel(t *testing.T) {
	const epoch, keepEpochs, window = 100 * time.Millisecond, 40, 250
	s := start(t, up.Config{}, epoch, 200)
	ctx := t.Context()
	must(s.client.SetRetention(ctx, scans, &client.Retention{Column: "at", Keep: (keepEpochs * epoch).String()}))

	// Each epoch brings the same writes, so that a slow machine changes no figure. So no epoch's write waits for an earlier one, or for a sample.
	type level struct{ storeBytes, objects, catalogBytes, listed int64 }
	const sampleEvery = 5
	var samples [3 * window / sampleEvery]level
	var epochs sync.WaitGroup
	first := s.snapshot().Epoch
	for n, reached := table.Epoch(0), first; n < 3*window; n++ {
		for ; reached < first+n; reached = s.snapshot().Epoch {
			time.Sleep(epoch / 10)
		}
		epochs.Go(func() {
			rows := make([]scan, 200)
			for i := range rows {
				rows[i] = scan{Parcel: fmt.Sprintf("%x", table.Digest(fmt.Append(nil, n, i))), At: new(time.Now())}
			}
			if s.append(rows...); n%sampleEvery != 0 {
				return
			}
			now := &samples[n/sampleEvery]
			for o, err := range s.store.List(ctx, table.TablesPrefix, "") {
				now.storeBytes, now.objects = now.storeBytes+must(o, err).Size, now.objects+1
			}
			for _, kv := range must(s.etcd.Get(ctx, "/", clientv3.WithPrefix())).Kvs {
				now.catalogBytes += int64(len(kv.Key) + len(kv.Value))
			}
			now.listed = int64(len(slices.Collect(s.manifest().Objects())))
		})
	}
	epochs.Wait()
	var peaks [3]level
	var stored [len(peaks)]int64 // The bytes are summed, since their peak depends on whether a sample meets a rewrite.
	for i, now := range samples {
		stored[i*sampleEvery/window] += now.storeBytes
		p := &peaks[i*sampleEvery/window]
		*p = level{max(p.storeBytes, now.storeBytes), max(p.objects, now.objects), max(p.catalogBytes, now.catalogBytes), max(p.listed, now.listed)}
	}
	t.Logf("peaks in each %d epochs: %+v; the bytes grew %.2f times", window, peaks, float64(stored[2])/float64(stored[1]))
	// Without retention the third would be half as much again as the second.
	if stored[2] > stored[1]*5/4 {
		t.Errorf("the table's bytes grew %.2f times, on average", float64(stored[2])/float64(stored[1]))
	}
	if a, b := peaks[1], peaks[2]; b.storeBytes > a.storeBytes*3/2 || b.objects > a.objects*3/2 || b.catalogBytes > 2*a.catalogBytes || b.listed > 2*a.listed {
		t.Errorf("the table grew from %+v to %+v", a, b)
	}

	for _, path := range []string{"/rows?version=2", "/versions?after=1"} {
		if answer := s.expect(410, "GET", "/v1/tables/"+scans+path, "", ""); !strings.Contains(answer, "version_expired") {
			t.Error(answer)
		}
	}
	for v, err := range s.client.History(ctx, scans, 0) {
		if head := s.snapshot().Head.Version; must(v, err).Version < head/2 {
			t.Errorf("the history still has versions %d to %d", v.Version, head)
		}
		break
	}
	s.expect(200, "GET", "/iceberg/v1/namespaces/default/tables/"+scans, "", "")
	s.verify()
}

// Its clock and the store's may be one machine's. But a cluster that has shrunk to one node must not keep its rows for ever.
func TestANodeThatHasLostItsPeersWaitsBeforeItExpiresRows(t *testing.T) {
	const epoch, loneEpochs = 100 * time.Millisecond, 60
	s := start(t, up.Config{Nodes: 2}, epoch, 0)
	s.append(scan{N: 1, At: new(time.Now().Add(-2 * time.Hour))})
	began := time.Now()
	s.Terminate("node-2")
	cluster.Eventually(t, patience, func() error {
		if nodes := must(s.client.Cluster(t.Context())).Nodes; len(nodes) != 1 {
			return fmt.Errorf("the members are %v", nodes)
		}
		return nil
	})
	must(s.client.SetRetention(t.Context(), scans, &client.Retention{Column: "at", Keep: "1h"}))
	cluster.Eventually(t, patience, func() error {
		if rows := s.read(client.Query{}); len(rows) > 0 {
			return fmt.Errorf("the table has %v", rows)
		}
		return nil
	})
	if took := time.Since(began); took < loneEpochs*epoch {
		t.Errorf("the row expired %v after the peer had left", took)
	}
}
