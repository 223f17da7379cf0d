package packs_test

import (
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/store"
)

func TestAnEmptyStoreIsEnlistedAtAnAddressThatAnotherFirstHad(t *testing.T) {
	var fronts [packs.Zones]front
	var urls []string
	for i := range fronts {
		fronts[i].lead(objectstest.Start(t))
		server := httptest.NewServer(&fronts[i])
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		urls = append(urls, server.URL)
	}
	enlist := func() error {
		_, err := packs.New(packs.Config{
			Main: &store.Memory{}, Catalog: new(memoryCatalog), Log: slog.Default(),
			Open: func(url string) (*store.S3, error) { return objectstest.Client(t, url, objectstest.Keys), nil },
		}).Enlist(t.Context(), "ours", urls)
		return err
	}
	check(t, enlist())
	fronts[1].lead(fronts[0].target.Load().String())
	fronts[0].lead(objectstest.Start(t))
	check(t, enlist())
}
