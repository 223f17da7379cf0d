package removal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

func (s *site) awaitErased() {
	s.awaitArchived(s.snapshot().Head.Version - 1)
	cluster.Eventually(s.t, patience, func() error {
		snap := s.snapshot()
		if snap.Root.Unerased != 0 || slices.ContainsFunc(snap.Tail, func(r table.Record) bool { return r.Removed() > 0 }) {
			return errors.New("removed rows are still in the files")
		}
		return nil
	})
}

// finder looks for a value in every object, catalog entry and log.
type finder struct {
	*site
	value []byte
	seen  map[string]bool // by key, since objects never change
}

// places returns the keys that have the value, by their kind.
func (f *finder) places() map[string]string {
	ctx, found := f.t.Context(), map[string]string{}
	for o, err := range f.store.List(ctx, "", "") {
		key := must(o, err).Key
		if _, ok := f.seen[key]; !ok {
			object, err := f.store.Get(ctx, key, 0, -1)
			if errors.Is(err, store.ErrNotFound) {
				continue
			}
			f.seen[key] = bytes.Contains(cluster.Unpack(key, must(object, err)), f.value)
		}
		if kind := path.Base(path.Dir(key)) + path.Ext(key); f.seen[key] && strings.HasPrefix(key, table.PackPrefix) {
			found["pack"] = key
		} else if f.seen[key] {
			found[kind] = key
		}
	}
	for _, kv := range must(f.etcd.Get(ctx, "/", clientv3.WithPrefix())).Kvs {
		if bytes.Contains(slices.Concat(kv.Key, kv.Value), f.value) {
			found["catalog"] = string(kv.Key)
		}
	}
	for _, log := range must(filepath.Glob(filepath.Join(f.dir, "logs", "*.log"))) {
		if bytes.Contains(must(os.ReadFile(log)), f.value) {
			found["log"] = log
		}
	}
	return found
}

// indexed reports whether the lookup index of any of the table's files has a parcel.
func (s *site) indexed(parcel string) bool {
	selection := must(rows.NewSelection(s.snapshot().Root.Schema, []string{"parcel.eq." + parcel}, nil))
	for _, f := range s.manifest().Files {
		get := func(e table.Extent) []byte { return must(s.store.Get(s.t.Context(), f.Object, e.Offset, e.Length)) }
		footer := must(rows.ParseFooter(&f, get(f.Footer)))
		for i := range footer.Groups {
			if selection.NeedsGroup(&footer.Groups[i], [][]byte{get(selection.Stripes(&f)[0])}) {
				return true
			}
		}
	}
	return false
}

func TestErasureLeavesNoValueAnywhere(t *testing.T) {
	t.Parallel()
	const (
		epoch, within = 400 * time.Millisecond, 120
		secret        = "Qx7-Kw9-Zp3"
		// The first is its file's upper bound, and the second lies between the bounds.
		last, middle = "z" + secret, "m" + secret
		loadPath     = "/iceberg/v1/namespaces/default/tables/" + scans
	)
	for _, by := range []string{"delete", "expiry"} {
		t.Run(by, func(t *testing.T) {
			s := start(t, up.Config{}, epoch, within)
			ctx, old := t.Context(), new(time.Now().Add(-48*time.Hour))
			f := &finder{s, []byte(secret), map[string]bool{}}
			s.append(scan{Parcel: "a"})
			s.expect(200, "GET", loadPath, "", "")
			var writes []client.Write
			var versions []uint64
			before := map[string]string{}
			for i := range 3 {
				w := client.Write{Producer: "depot", Sequence: uint64(i + 1), Body: encode([]scan{
					{Parcel: "b"}, {Parcel: middle, N: 7, At: old}, {Parcel: last, N: 7, At: old}, {Parcel: "x"},
				})}
				writes, versions = append(writes, w), append(versions, must(s.client.Write(ctx, scans, w)).Version)
				s.expect(200, "GET", loadPath, "", "")
				maps.Copy(before, f.places())
				if i < 2 { // the last one is removed while it is still in the tail
					s.awaitArchived(versions[i])
				}
			}
			want := []string{"data.parquet", "iceberg.avro", "iceberg.json", "iceberg.parquet", "manifests.manifest", "pack"}
			if got := slices.Sorted(maps.Keys(before)); !slices.Equal(got, want) || !s.indexed(middle) {
				t.Fatalf("before the removal the value is in %v, want %v and the index", got, want)
			}

			began, firstEpoch := time.Now(), s.snapshot().Epoch
			if by == "delete" {
				s.delete("parcel.eq." + last)
				s.delete("parcel.eq." + middle)
			} else {
				must(s.client.SetRetention(ctx, scans, &client.Retention{Column: "at", Keep: "24h"}))
			}
			// Loads go on, and must not keep the value alive.
			for {
				waited, left := time.Since(began), f.places()
				for o, err := range s.store.List(ctx, table.Prefix(1)+"deletes/", "") {
					left["the key to a predicate's digest"] = must(o, err).Key
				}
				if len(left) == 0 {
					t.Logf("erased after %v, in %d epochs", waited, s.snapshot().Epoch-firstEpoch)
					break
				}
				if waited > within*epoch {
					t.Fatalf("after %v the value is still in %v", waited, left)
				}
				s.expect(200, "GET", loadPath, "", "")
				time.Sleep(epoch)
			}

			if s.indexed(middle) {
				t.Error("an index still has the value")
			}
			s.expect(410, "GET", fmt.Sprint(rowsPath, "?version=", versions[2]), "", "")
			if got := s.read(client.Query{Version: &versions[2], Partial: true}); fmt.Sprint(got) != fmt.Sprint(s.read(client.Query{})) || len(got) != 7 {
				t.Errorf("an earlier version shows %v", got)
			}
			for i, w := range writes {
				if again := must(s.client.Write(ctx, scans, w)); !again.Duplicate || again.Version != versions[i] {
					t.Errorf("a repeat of version %d got %+v", versions[i], again)
				}
			}
			s.verify()
		})
	}
}
