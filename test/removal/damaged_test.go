package removal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/up"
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
	key := string(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte(catalog.Prefix+"version/"), 1), ^first))
	sound := must(s.etcd.Get(ctx, key)).Kvs[0].Value
	must(s.etcd.Put(ctx, key, "\xff"))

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
