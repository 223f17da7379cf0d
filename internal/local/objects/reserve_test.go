package objects

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

func TestEachRequestOfAnUploadUsesTheReserveAsItsPurposeSays(t *testing.T) {
	node, engine := Keys{"node", "node-secret"}, Keys{"engine", "engine-secret"}
	s, err := Open(Config{Dir: t.TempDir(), Keys: node, EngineKeys: engine})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var want atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if got := (&call{r: r, key: r.URL.Path}).mayUseReserve(); r.Method != http.MethodGet && got != want.Load() {
			t.Errorf("%s %s may use the reserve: %v", r.Method, r.URL, got)
		}
		ofEngine := &call{r: r, key: table.StagingPrefixOf(1, "token") + "a", policy: s.accounts[engine.Access].policy}
		if ofEngine.mayUseReserve() {
			t.Error("an engine's word is taken")
		}
		s.ServeHTTP(w, r)
	}))
	defer server.Close()
	client, err := store.Open(t.Context(), store.Config{URL: server.URL, AccessKey: node.Access, SecretKey: node.Secret})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	pack, file := table.PackPrefixOf(1)+"a", table.NewObjectKey(1, table.DataFolder, 1, "parquet")
	for _, c := range []struct {
		key     string
		purpose store.Purpose
		size    int
		want    bool
	}{{pack, "", 1, false}, {pack, store.Freeing, 7, true}, {file, "", 1, true}, {file, store.Optional, 6 << 20, false}} {
		want.Store(c.want)
		if err := client.Upload(store.WithPurpose(t.Context(), c.purpose), c.key, bytes.NewReader(make([]byte, c.size))); err != nil {
			t.Fatal(err)
		}
	}
	if got := client.PackBytes(); got != 7 {
		t.Errorf("the store says that it has %d bytes in packs", got)
	}
}
