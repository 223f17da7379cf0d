package catalog

import (
	"errors"
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

type sealedCatalog struct {
	*Client
	t    *testing.T
	view uint64
}

func openAt(t *testing.T, format table.Format) *sealedCatalog {
	etcd := etcdtest.Start(t)
	client, err := Open(Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS})
	c := &sealedCatalog{Client: client, t: t}
	c.must(nil, err)
	t.Cleanup(c.Close)
	c.raise(format)
	return c
}

func (c *sealedCatalog) must(_ any, err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *sealedCatalog) raise(format table.Format) {
	c.view++
	_, _, err := c.Propose(c.t.Context(), member.Propose{Next: member.View{ID: c.view, Format: format}})
	c.must(nil, err)
}

// stored returns a value as etcd has it.
func (c *sealedCatalog) stored(key string) []byte {
	resp, err := c.router.current().kv.Range(c.t.Context(), &pb.RangeRequest{Key: []byte(key)})
	c.must(nil, err)
	return resp.Kvs[0].Value
}

func (c *sealedCatalog) store(key string, value []byte) {
	c.must(c.router.current().kv.Put(c.t.Context(), &pb.PutRequest{Key: []byte(key), Value: value}))
}

var debits = table.Schema{{Name: "debit", Type: table.Type{Primitive: table.Long}}}

func TestAFlippedBitInAValueIsNeverServed(t *testing.T) {
	ctx, c := t.Context(), openAt(t, table.FormatSeals)
	c.must(c.Create(ctx, "ledger", debits))
	c.must(c.Create(ctx, "other", debits))
	c.must(c.SwapSetting(ctx, "colour", nil, []byte("green")))
	read := func() error { _, err := c.Read(ctx, "ledger", 0); return err }
	for key, use := range map[string]func() error{
		rootKey(1):               read,
		namePrefix + "ledger":    func() error { _, err := c.do(ctx, get(namePrefix+"ledger")); return err },
		epochKey:                 read,
		viewKey:                  func() error { _, err := c.View(ctx); return err },
		settingPrefix + "colour": func() error { _, err := c.Setting(ctx, "colour"); return err },
	} {
		sound := c.stored(key)
		for i := range sound {
			rotten := slices.Clone(sound)
			rotten[i] ^= 1
			if c.store(key, rotten); !errors.Is(use(), ErrUnreadable) {
				t.Fatalf("with byte %d of %q changed: %v", i, key, use())
			}
			if key != epochKey {
				c.must(c.Read(ctx, "other", 0))
			}
		}
		c.store(key, sound)
		c.must(nil, use())
	}
}

func TestValuesWithAndWithoutSealsCompareAlike(t *testing.T) {
	ctx, c := t.Context(), openAt(t, table.FormatHistories)
	swap := func(by *Client, old, next string, want bool) {
		t.Helper()
		if swapped, err := by.SwapSetting(ctx, "colour", []byte(old), []byte(next)); swapped != want || err != nil {
			t.Fatalf("from %s to %s: %v, %v", old, next, swapped, err)
		}
	}
	c.must(c.Create(ctx, "before", debits))
	c.must(c.SwapSetting(ctx, "colour", nil, []byte("green")))
	if stored := c.stored(settingPrefix + "colour"); string(stored) != "green" {
		t.Fatalf("an earlier release would read %q", stored)
	}
	unaware, err := c.Reopen()
	c.must(nil, err)
	defer unaware.Close()

	c.raise(table.FormatSeals)
	swap(c.Client, "gree", "red", false)
	swap(c.Client, "green", "red", true)
	swap(unaware, "re", "blue", false)
	swap(unaware, "red", "blue", true)
	c.must(nil, c.AdvanceEpoch(ctx, 1))
	c.must(nil, unaware.AdvanceEpoch(ctx, 2))
	c.must(c.Create(ctx, "after", debits))
	for _, name := range []string{"before", "after"} {
		if s, err := unaware.Read(ctx, name, 0); s.Root.Name != name || s.Epoch != 3 {
			t.Errorf("%s is %q in epoch %d: %v", name, s.Root.Name, s.Epoch, err)
		}
	}
}

func TestADamagedNameDoesNotStopTheListOfTables(t *testing.T) {
	ctx, c := t.Context(), openAt(t, table.FormatSeals)
	for _, name := range []string{"a", "b", "c", "d"} {
		c.must(c.Create(ctx, name, debits))
	}
	rotten := c.stored(namePrefix + "b")
	rotten[7] ^= 1
	c.store(namePrefix+"b", rotten)
	if got, err := c.NamesAfter(ctx, "a", 2); !slices.Equal(got, []Named{{"b", 2}, {"c", 3}}) {
		t.Errorf("got %v, %v", got, err)
	}
}
