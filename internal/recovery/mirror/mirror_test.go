package mirror

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The cases whose names begin with holds-a-mirror, holds-a-promot and holds-a-lost-region test mirrors on real processes.

func newStore(t *testing.T) *store.S3 {
	return objectstest.Client(t, objectstest.Start(t), objectstest.Keys)
}

func named(name string) *copied {
	t := new(copied)
	t.setRoot(new(table.NewRoot(name, table.Schema{{Name: "id", Type: table.Type{Primitive: table.Long}}})))
	return t
}

func TestACutKeepsItsForm(t *testing.T) {
	scans := named("default.scans")
	scans.version, scans.headDigest, scans.bare, scans.bareThrough = 9, 77, [][]byte{{1, 2}}, 1
	scans.pieces, scans.parts = []piece{{"b2", 4}, {"b1", 9}}, []part{{"tables/1/parts/00000003-x.rows", 8}}
	other := named("default.other")
	other.pieces, other.behind = []piece{{"b1", 2}, {"b2", 3}}, &moment{time.UnixMicro(5).UTC(), 6}
	want := cut{
		tables:   map[table.ID]*copied{1: scans, 2: other, 3: {behind: &moment{}}},
		settings: []byte("settings"), tokens: stored{"t", []byte{3}}, spared: []string{"b3"},
		notes: map[string]note{"small": {size: 1, body: []byte{4}}, "large": {size: 9000, stored: stored{"n", []byte{5}}}},
	}
	for _, golden := range pbtest.Pinned(t, []string{hex.EncodeToString(want.marshal())}) {
		index, _ := hex.DecodeString(golden)
		if got, err := table.Unmarshal(index, cutFromProto); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
	}
}

func TestAHeadKeepsItsFormAndItsSignature(t *testing.T) {
	at, key := time.Date(2027, 1, 8, 14, 5, 0, 0, time.UTC), []byte("key")
	want := head{Format: 7, Cluster: "c", ID: "i", Origin: "o", Rehearses: "r", Serial: 3, Promoted: true, Writer: "w", Swept: at, SweepDue: at}
	want.summary = summary{Index: stored{"x", []byte{1}}, WholeBefore: at, Until: at, Began: at, look: look{life{4, "4.1.9"}, 5, 6}, Behind: 7, LastTable: 8, Logged: true}
	want.Signature = want.signature(key)
	form, _ := json.Marshal(want)
	for _, golden := range pbtest.Pinned(t, []string{string(form)}) {
		var got head
		if err := json.Unmarshal([]byte(golden), &got); err != nil || !reflect.DeepEqual(got, want) || !got.isSignedBy(key) {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
		if got.Index.SHA256 = []byte{2}; got.isSignedBy(key) || want.isSignedBy([]byte("another")) {
			t.Error("the signature fits another index or another key")
		}
	}
}

func TestAPromotedHeadKeepsItsFormAndItsSignature(t *testing.T) {
	key := []byte("key")
	want := head{Format: 7, Cluster: "c", ID: "i", Origin: "o", Promoted: true, HandedOver: true, Source: "s3://b at http://s"}
	want.PromotionSignatures = [][]byte{want.promotionSignature(key)}
	form, _ := json.Marshal(want)
	for _, golden := range pbtest.Pinned(t, []string{string(form)}) {
		var got head
		if err := json.Unmarshal([]byte(golden), &got); err != nil || !reflect.DeepEqual(got, want) || !got.isPromotedBy(key) {
			t.Errorf("got %+v and %v, want %+v", got, err, want)
		}
		if got.ID = "another"; got.isPromotedBy(key) || want.isPromotedBy([]byte("another")) {
			t.Error("the signature fits another copy or another key")
		}
	}
}

// The second promotion has read the head before the first handed the store over.
func TestOnlyTheFirstPromotionDeletesStrays(t *testing.T) {
	s := newStore(t)
	h, err := claim(t.Context(), s, head{Format: table.NewestFormat(), Cluster: "c", Promoted: true})
	if err != nil {
		t.Fatal(err)
	}
	for _, isStray := range []bool{true, false} {
		key := table.NewObjectKey(1, table.DataFolder, 5, "parquet")
		if err := errors.Join(s.Put(t.Context(), key, nil), handOver(t.Context(), s, h, &cut{})); err != nil {
			t.Fatal(err)
		}
		if _, err := s.Get(t.Context(), key, 0, -1); errors.Is(err, store.ErrNotFound) != isStray {
			t.Errorf("got %v for an object that is a stray: %v", err, isStray)
		}
	}
}

func TestAPromotionOverwritesNoNoteOfANode(t *testing.T) {
	s, key := newStore(t), table.LoadNotesPrefix+"1/x"
	for _, want := range []string{"the cut's", "found"} {
		if err := s.Put(t.Context(), key, []byte("found")); err != nil {
			t.Fatal(err)
		}
		err := unpackNote(t.Context(), s, &head{}, key, []byte("the cut's"))
		if got, _ := s.Get(t.Context(), key, 0, -1); string(got) != want || errors.Is(err, backup.ErrPromotedAlready) != (want == "found") {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
		if err := rollback.Leave(t.Context(), s, rollback.Marker{Position: table.Position{Epoch: 3, Revision: 9}, Cluster: "c"}); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOnlyOneOfTwoGetsTheNextHead(t *testing.T) {
	s := newStore(t)
	first, err := claim(t.Context(), s, head{Format: table.NewestFormat(), Cluster: "c"})
	if err != nil {
		t.Fatal(err)
	}
	promoted, late := *first, *first
	promoted.Promoted, late.Writer = true, "late"
	if _, err := replaceHead(t.Context(), s, first, promoted); err != nil {
		t.Fatal(err)
	}
	if _, err := replaceHead(t.Context(), s, first, late); !errors.Is(err, errOvertaken) {
		t.Errorf("a late mirror gets %v", err)
	}
	if h, err := claim(t.Context(), s, head{Format: table.NewestFormat(), Cluster: "c"}); err != nil || !h.Promoted {
		t.Errorf("a mirror that found the store empty long ago leaves %+v, and gets %v", h, err)
	}
}

func TestAStoreWithoutConditionsIsRefused(t *testing.T) {
	sound := objectstest.Start(t)
	target, _ := url.Parse(sound)
	forward := httputil.NewSingleHostReverseProxy(target)
	lacking := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-Match") != "" {
			w.WriteHeader(http.StatusNotImplemented)
		} else {
			forward.ServeHTTP(w, r)
		}
	}))
	defer lacking.Close()
	for address, want := range map[string]bool{sound: false, lacking.URL: true} {
		if err := checkConditions(t.Context(), objectstest.Client(t, address, objectstest.Keys), &head{}); isRefused(err) != want || !want && err != nil {
			t.Errorf("got %v, want a refusal: %v", err, want)
		}
	}
}

func TestNothingIsSentWithoutTheLease(t *testing.T) {
	address, ended := objectstest.Start(t), make(chan struct{})
	l := &lease{ended: ended}
	s, err := store.Open(t.Context(), store.Config{URL: address, AccessKey: objectstest.Keys.Access, SecretKey: objectstest.Keys.Secret, BeforeSending: l.await})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	l.renew(time.Now().Add(time.Hour))
	if err := s.Put(t.Context(), "early", nil); err != nil {
		t.Fatal(err)
	}
	l.renew(time.Now().Add(-leaseLength))
	time.AfterFunc(100*time.Millisecond, func() { close(ended) })
	if s.Put(t.Context(), "late", nil) == nil || s.Delete(t.Context(), []string{"early"}) == nil {
		t.Error("a request has succeeded")
	}
	var keys []string
	for o := range objectstest.Client(t, address, objectstest.Keys).List(t.Context(), "", "") {
		keys = append(keys, o.Key)
	}
	if !slices.Equal(keys, []string{"early"}) {
		t.Errorf("the store has %q", keys)
	}
}

func TestObjectsOfEverySizeAreCopied(t *testing.T) {
	from, to := newStore(t), newStore(t)
	c, err := newCopier(t.Context(), to)
	if err != nil {
		t.Fatal(err)
	}
	for i, size := range []int{0, 1, stretchBytes - 1, stretchBytes, stretchBytes + 1, (stretchesAhead + 2) * stretchBytes} {
		key, body := "tables/1/data/"+strings.Repeat("x", 9-i), make([]byte, size)
		rand.NewChaCha8([32]byte{byte(i)}).Read(body)
		if err := errors.Join(from.Put(t.Context(), key, body), c.copyAll(t.Context(), from, []string{key}, false)); err != nil {
			t.Fatal(err)
		}
		if got, err := to.Get(t.Context(), key, 0, -1); err != nil || !bytes.Equal(got, body) {
			t.Errorf("of %d bytes the copy has %d: %v", size, len(got), err)
		}
	}
	if c.copyAll(t.Context(), from, []string{"absent"}, false) == nil || c.copyAll(t.Context(), from, []string{"absent"}, true) != nil {
		t.Error("only an optional object may be absent")
	}
}

func TestASweepSparesWhatALaterCutMayNeed(t *testing.T) {
	object := func(id table.ID, e table.Epoch) string { return table.NewObjectKey(id, table.DataFolder, e, "parquet") }
	h := &head{Serial: 10, summary: summary{look: look{Epoch: 100}}}
	c := &cut{tables: map[table.ID]*copied{1: named("current"), 2: named("slow").withBehind(&moment{epoch: 50}), 3: {behind: &moment{}}}}
	c.spared = []string{table.NewMirrorKey(9, 99, "bundle")}
	garbage := []string{object(1, 97), table.NewMarkerKey(1, 55, 1), object(2, 47), object(4, 97), table.NewMarkerKey(4, 97, 1), table.NewMirrorKey(10, 100, "bundle")}
	needed := []string{object(1, 98), table.NewMarkerKey(1, 56, 1), object(2, 48), object(3, 1), object(5, 98), table.NewMirrorKey(11, 1, "bundle"), c.spared[0], table.MirrorPrefix + "not-ours"}
	v := &inventory{unneeded: map[table.ID][]string{}}
	for _, key := range slices.Concat(garbage, needed) {
		if rest, ok := strings.CutPrefix(key, table.TablesPrefix); ok {
			id := table.ID(rest[0] - '0')
			v.unneeded[id] = append(v.unneeded[id], key)
		} else {
			v.unneededOwn = append(v.unneededOwn, key)
		}
	}
	if got := garbageOf(v, h, c); !maps.Equal(got, setOf(garbage)) {
		t.Errorf("got %q, want %q", slices.Sorted(maps.Keys(got)), garbage)
	}
}

func TestEachObjectIsScrubbedOnceInALap(t *testing.T) {
	for _, v := range []inventory{{objects: 9, bytes: 1000}, {objects: 3000}, {objects: 9, bytes: 1 << 30}, {objects: 1 << 30}} {
		count := sharesOf(&v)
		if count > maxShares || count < maxShares && (v.bytes/int64(count) > shareBytes || v.objects/int64(count) > shareObjects) {
			t.Errorf("%+v has %d shares", v, count)
		}
		for i := range table.ID(20) {
			key, turns := table.NewObjectKey(i, table.DataFolder, 1, "parquet"), 0
			for first := uint64(1000); first < 1000+count; first += 2 {
				if (shares{first, min(first+1, 999+count), count}).have(key) {
					turns++
				}
			}
			if turns != 1 {
				t.Errorf("of %d shares, %d have %s", count, turns, key)
			}
		}
	}
}
