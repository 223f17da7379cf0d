package removal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestADamagedRecordKeepsNoOtherTablesValues(t *testing.T) {
	const epoch, within, secret = time.Second, 120, "a value that must be erased"
	s := start(t, up.Config{Nodes: 1}, epoch, within)
	ctx := t.Context()
	must(s.client.CreateTable(ctx, "people", []client.Column{{Name: "name", Type: "string"}}))
	first := s.append(scan{N: 1}).Version
	s.append(scan{N: 2})
	cluster.Eventually(t, patience, func() error { return s.catalog.Fold(ctx, 1, math.MaxInt64) })
	own := must(s.etcd.Get(ctx, string(binary.BigEndian.AppendUint64([]byte(catalog.Prefix+"version/"), 1)), clientv3.WithPrefix())).Kvs
	key, sound := string(own[len(own)-1].Key), own[len(own)-1].Value
	rotten := bytes.Clone(sound)
	records, _ := tail.Decode(rotten)
	if records[0].Record[0] ^= 0xff; records[0].Version != first {
		t.Fatalf("the oldest record is of version %d", records[0].Version)
	}
	must(s.etcd.Put(ctx, key, string(rotten)))

	must(s.client.Write(ctx, "people", client.Write{Body: fmt.Appendf(nil, `{"name":%q}`, secret)}))
	noPackHasIt := func() error {
		for o, err := range s.store.List(ctx, table.PackPrefix, "") {
			if pack, _ := s.store.Get(ctx, must(o, err).Key, 0, -1); bytes.Contains(pack, []byte(secret)) {
				return fmt.Errorf("%s has the value", o.Key)
			}
		}
		return nil
	}
	if noPackHasIt() == nil {
		t.Fatal("the test can't see the value")
	}
	must(s.client.Delete(ctx, "people", client.Delete{Where: []string{"name.is_not.null"}}))
	cluster.Eventually(t, within*epoch, noPackHasIt)

	if _, err := s.catalog.Read(ctx, scans, 0); !errors.Is(err, catalog.ErrUnreadable) {
		t.Fatalf("the damage has not lasted: %v", err)
	}
	must(s.etcd.Put(ctx, key, string(sound)))
	s.verify() // It reads the store, and no node's memory.
	s.expectRows(1, 2)
}

func TestARecordThatIsLostForGoodKeepsNoLaterPack(t *testing.T) {
	const epoch, within, secret = 200 * time.Millisecond, 120, "a value that must be erased"
	s := start(t, up.Config{Nodes: 1}, epoch, within)
	ctx := t.Context()
	must(s.client.CreateTable(ctx, "people", []client.Column{{Name: "name", Type: "string"}}))
	s.awaitArchived(s.append(scan{N: 1}).Version)

	// No node has made this version, so the log has no copy of it. It could refer to this pack.
	s.Kill("node-1")
	now := s.snapshot()
	key := string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(catalog.Prefix+"version/"), 1), ^(now.Head.Version + 1)))
	must(s.etcd.Put(ctx, key, "\xff"))
	itsPack := table.PackPrefixOf(now.Epoch) + "a"
	must(0, s.store.Put(ctx, itsPack, []byte("rows")))
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")

	f := &finder{s, []byte(secret), map[string]bool{}}
	cluster.Eventually(t, patience, func() error { // The packs stay that are written until the damage is first seen.
		must(s.client.Write(ctx, "people", client.Write{Body: fmt.Appendf(nil, `{"name":%q}`, secret)}))
		f.places()
		for key, hadIt := range f.seen {
			if _, err := s.store.Get(ctx, key, 0, 0); hadIt && table.IsPack(key) && errors.Is(err, store.ErrNotFound) {
				return nil
			}
		}
		time.Sleep(5 * epoch)
		return errors.New("no later pack has gone")
	})
	if _, err := s.catalog.Read(ctx, scans, 0); !errors.Is(err, catalog.ErrUnreadable) {
		t.Fatalf("the damage has not lasted: %v", err)
	}
	if _, err := s.store.Get(ctx, itsPack, 0, -1); err != nil {
		t.Errorf("the pack that the record may refer to: %v", err)
	}
}

// Both tables' writes share their packs.
func TestARecordThatIsLostForGoodKeepsNoOtherTablesValuesOfItsTime(t *testing.T) {
	const epoch, within, secret = 250 * time.Millisecond, 240, "a value that must be erased"
	s := start(t, up.Config{Nodes: 1}, epoch, within)
	ctx := t.Context()
	must(s.client.CreateTable(ctx, "people", []client.Column{{Name: "name", Type: "string"}}))
	s.append(scan{N: 0})
	f := &finder{s, []byte(secret), map[string]bool{}}
	var last table.Record
	var written []int32
	cluster.Eventually(t, patience, func() error {
		var both sync.WaitGroup
		for range 8 {
			both.Go(func() {
				must(s.client.Write(ctx, "people", client.Write{Body: fmt.Appendf(nil, `{"name":%q}`, secret)}))
			})
		}
		written = append(written, int32(len(written)+1))
		s.append(scan{N: int32(len(written))})
		both.Wait()
		records := must(s.catalog.Read(ctx, scans, 0)).Tail
		last = records[len(records)-1]
		if pack, _ := s.store.Get(ctx, last.Writes[0].File.Object, 0, -1); !bytes.Contains(pack, []byte(secret)) {
			return errors.New("the writes have shared no pack")
		}
		return nil
	})

	// No node has made this version, so the log has no copy of it. It could refer to any of those writes.
	key := string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(catalog.Prefix+"version/"), 1), ^(s.snapshot().Head.Version + 1)))
	must(s.etcd.Put(ctx, key, "\xff"))
	must(s.client.Delete(ctx, "people", client.Delete{Where: []string{"name.is_not.null"}}))
	cluster.Eventually(t, 2*within*epoch, func() error {
		if places := f.places(); len(places) > 0 {
			return fmt.Errorf("the value is still in %v", places)
		}
		return nil
	})

	if _, err := s.catalog.Read(ctx, scans, 0); !errors.Is(err, catalog.ErrUnreadable) {
		t.Fatalf("the damage has not lasted: %v", err)
	}
	must(s.etcd.Delete(ctx, key))
	s.verify()
	s.expectRows(append([]int32{0}, written...)...)
}
