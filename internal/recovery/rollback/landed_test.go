package rollback_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// lander returns a function that lands records in one swap.
func lander(t *testing.T, c *catalog.Client) func(...table.Record) {
	var head table.GroupHead
	var version uint64
	return func(records ...table.Record) {
		t.Helper()
		swap := &table.Swap{Group: 1, View: 1, Parent: head, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1}
		for _, r := range records {
			version++
			r.Version = version
			swap.Versions = append(swap.Versions, table.Version{Table: 1, Record: &r})
		}
		refusal, next, err := c.Swap(t.Context(), swap)
		if head = next; err != nil || refusal != table.NotRefused {
			t.Fatal(refusal, err)
		}
	}
}

func packAfter(revision int64, n int) string {
	return fmt.Sprint(table.PackPrefix, table.Position{Epoch: 1, Revision: revision}, "-node-", n)
}

func appendOf(objects ...string) table.Record {
	r := table.Record{Kind: table.Append}
	for _, object := range objects {
		w := table.Write{File: table.File{Object: object}}
		if table.IsPartKey(object) {
			r.Writes, w.Name.Kind = append(r.Writes, table.Write{}), table.ByPart
		}
		r.Writes = append(r.Writes, w)
	}
	return r
}

func TestASnapshotIsOldWhateverTheOrderInWhichObjectsLand(t *testing.T) {
	t.Parallel()
	checkpoint := func(manifest string) table.Record {
		return table.Record{Kind: table.Checkpoint, Change: table.Change{Kind: table.Checkpoint, Manifest: manifest}}
	}
	removal := func(marker string) table.Record {
		return table.Record{Kind: table.Delete, Change: table.Change{Kind: table.Delete, Removal: &table.Removal{Marker: marker}}}
	}
	rows := func(object string) table.Record { return appendOf(object) }
	kinds := map[string]struct {
		key    func(n int) string
		record func(string) table.Record
	}{
		"pack":     {func(n int) string { return packAfter(0, n) }, rows},
		"manifest": {func(int) string { return table.NewObjectKey(1, "manifests", 1, "manifest") }, checkpoint},
		"part":     {func(int) string { return table.NewPartKey(1, 1) }, rows},
		"marker":   {func(int) string { return table.NewMarkerKey(1, 1, 1) }, removal},
	}
	at, c, bucket := founded(t, table.FormatGuarded)
	g, land, n := guard(t, at, bucket), lander(t, c), 0
	must(t, g.Admit(t.Context()))
	for name, kind := range kinds {
		for order, landBoth := range map[string]func(acknowledged, heldUp string){
			"before a late swap": func(acknowledged, heldUp string) { land(kind.record(acknowledged)); land(kind.record(heldUp)) },
			"in one swap":        func(acknowledged, heldUp string) { land(kind.record(acknowledged), kind.record(heldUp)) },
			"beside a late part": func(acknowledged, heldUp string) {
				if name == "part" {
					land(appendOf(acknowledged, heldUp))
				} else {
					land(kind.record(acknowledged))
				}
			},
		} {
			g.Tend(t.Context())
			n += 2
			acknowledged, heldUp := kind.key(n), kind.key(n+1)
			s := snapshot(t, bucket)
			must(t, s.Put(t.Context(), heldUp, nil))
			landBoth(acknowledged, heldUp)
			for _, unchanged := range []bool{true, false} {
				if err := rollback.CheckLastObjects(t.Context(), c, s, unchanged); !errors.Is(err, store.ErrWrongStore) {
					t.Errorf("a snapshot without a %s that landed %s: %v", name, order, err)
				}
			}
			if err := rollback.CheckLastObjects(t.Context(), withPackStores{c}, s, false); (err == nil) != (name == "pack") {
				t.Errorf("with pack stores, a snapshot without a %s that landed %s: %v", name, order, err)
			}
			sign := table.SpareKey(acknowledged)
			if name == "pack" {
				sign = stamped(table.StampPrefix, 1, c.SwapSeen())
			}
			must(t, s.Put(t.Context(), sign, nil))
			if err := rollback.CheckLastObjects(t.Context(), c, s, true); err != nil {
				t.Errorf("the right store, which has lost a %s that landed %s: %v", name, order, err)
			}
		}
	}
}

type counted struct {
	store.Store
	gets atomic.Int64
}

func (s *counted) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	s.gets.Add(1)
	return s.Store.Get(ctx, key, offset, length)
}

func TestAPackVouchesOnlyForWhatHadLandedWhenItWasNamed(t *testing.T) {
	t.Parallel()
	at, c, bucket := founded(t, table.FormatGuarded)
	must(t, guard(t, at, bucket).Admit(t.Context()))
	land := lander(t, c)
	for n := range 5 {
		land(appendOf(packAfter(c.SwapSeen(), n))) // and is lost
	}
	early, late := packAfter(c.SwapSeen(), 5), packAfter(c.SwapSeen(), 6)
	land(appendOf(late))
	land(appendOf(early))
	must(t, bucket.Put(t.Context(), early, nil))
	if err := rollback.CheckLastObjects(t.Context(), c, bucket, false); !errors.Is(err, store.ErrWrongStore) {
		t.Errorf("without a pack that was on its way at the same time: %v", err)
	}
	must(t, bucket.Put(t.Context(), late, nil))
	s := &counted{Store: bucket}
	if err := rollback.CheckLastObjects(t.Context(), c, s, false); err != nil || s.gets.Load() != 2 {
		t.Errorf("with both: %v, after %d requests", err, s.gets.Load())
	}
}

// A node requires only the marker that it has heard of, and the lists have gone with the next.
func TestASnapshotFromBeforeTheLastMarkerIsOldToANodeThatMissedIt(t *testing.T) {
	t.Parallel()
	at, c, bucket := founded(t, table.FormatGuarded)
	g := guard(t, at, bucket)
	must(t, g.Admit(t.Context()))
	old := snapshot(t, bucket)
	lander(t, c)(appendOf(packAfter(0, 1), table.NewPartKey(1, 1)))
	g.Tend(t.Context())
	last, err := c.LastSwap(t.Context())
	if err != nil || len(last.Landed) != 0 {
		t.Errorf("after a marker the catalog lists %v, %v", last.Landed, err)
	}
	if err := rollback.CheckLastObjects(t.Context(), c, old, true); !errors.Is(err, store.ErrWrongStore) {
		t.Errorf("the snapshot: %v", err)
	}
	must(t, bucket.Delete(t.Context(), []string{last.Marker}))
	if err := rollback.CheckLastObjects(t.Context(), c, bucket, false); err != nil {
		t.Errorf("the right store, which has lost the marker: %v", err)
	}
}

// A delete's node may be paused after it has stored the marker and its spare, until garbage collection has taken both.
func TestADeleteThatHasOutlastedItsMarkerDoesNotMakeTheStoreOld(t *testing.T) {
	t.Parallel()
	at, c, bucket := founded(t, table.FormatGuarded)
	must(t, guard(t, at, bucket).Admit(t.Context()))
	var head table.GroupHead
	for _, age := range []table.Epoch{maintain.DefaultLimits.GraceEpochs, table.NameEpochs - 1} {
		r := &table.Record{Version: head.Sequence + 1, Kind: table.Delete}
		r.Change = table.Change{Kind: table.Delete, Removal: &table.Removal{Marker: table.NewMarkerKey(1, 1, 1)}}
		swap := &table.Swap{View: 1, Parent: head, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1 + age, Versions: []table.Version{{Table: 1, Record: r}}}
		_, next, err := c.Swap(t.Context(), swap)
		must(t, err)
		head = next
		if err := rollback.CheckLastObjects(t.Context(), c, bucket, false); errors.Is(err, store.ErrWrongStore) != (age < table.NameEpochs) {
			t.Errorf("without a marker of %d epochs ago: %v", age, err)
		}
	}
}

func TestARestartOfTheStoreCastsDoubtOnAManifestThatIsNamedAhead(t *testing.T) {
	manifest := table.NewObjectKey(1, "manifests", 1+maintain.DefaultLimits.LeadEpochs, "manifest")
	swap := &table.Swap{Versions: []table.Version{{Record: &table.Record{Change: table.Change{Manifest: manifest}}}}}
	if (catalog.StoreRestart{Count: 1, Noted: table.Position{Epoch: 1}}).Doubts(swap) == nil {
		t.Error("it would not be looked for")
	}
}

// The catalog can't refuse such a swap, since that store does not tell of its restarts.
func TestASwapAcrossARestartOfAnotherStoreGetsNoStampUntilTheRightDiskIsBack(t *testing.T) {
	t.Parallel()
	at, c, marked := founded(t, table.FormatGuarded)
	must(t, guard(t, at, marked).Admit(t.Context()))
	disk := func() *url.URL {
		address := objectstest.Start(t)
		direct := objectstest.Client(t, address, objectstest.Keys)
		for _, key := range keysOf(t, marked) {
			must(t, direct.Put(t.Context(), key, nil))
		}
		target, _ := url.Parse(address)
		return target
	}
	right, old := disk(), disk()
	var present atomic.Pointer[url.URL]
	present.Store(right)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del(store.RequiresHeader) // as any other store ignores it
		r.Header.Del("Authorization")
		keys := aws.Credentials{AccessKeyID: objectstest.Keys.Access, SecretAccessKey: objectstest.Keys.Secret}
		_ = v4.NewSigner().SignHTTP(r.Context(), keys, r, r.Header.Get("X-Amz-Content-Sha256"), "s3", store.DefaultRegion, time.Now())
		httputil.NewSingleHostReverseProxy(present.Load()).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	s := objectstest.Client(t, proxy.URL, objectstest.Keys)
	s.Require(recorded(t, c))
	rollback.GuardRestarts(c, s)

	heldUp := packAfter(c.Revision(), 1)
	must(t, s.Put(t.Context(), heldUp, nil))
	present.Store(old)
	must(t, s.Put(t.Context(), packAfter(c.Revision(), 2), nil))
	lander(t, c)(appendOf(heldUp))
	stamp := stamped(table.StampPrefix, 1, c.SwapSeen())
	for range 2 { // The second finds the first, which has gone astray into the snapshot.
		if err := s.Put(t.Context(), stamp, nil); !errors.Is(err, store.ErrWrongStore) {
			t.Errorf("the stamp gets %v", err)
		}
	}
	present.Store(right)
	must(t, s.Put(t.Context(), stamp, nil))
}
