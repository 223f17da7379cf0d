package packs

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/store"
)

// bounded is a main store that takes no object larger than its room.
type bounded struct {
	store.Memory
	room int64
}

func (b *bounded) Room() int64 { return b.room }

func (b *bounded) Put(ctx context.Context, key string, body []byte) error {
	if int64(len(body)) > b.room {
		return store.ErrFull
	}
	return b.Memory.Put(ctx, key, body)
}

func TestTheMainStoreKeepsRoomForTheCheckpointsOfPacksElsewhere(t *testing.T) {
	const room = 500 << 20
	// Three stores with 200 MiB each hold 300 MiB of packs at most, whose checkpoints get 375.
	for each, want := range map[int]int64{1 << 20: room, 200 << 20: room + store.LeastReserve - 375<<20, 1 << 30: 0} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(store.RoomHeader, "1")
			w.Header().Set(store.PacksHeader, strconv.Itoa(each))
		}))
		t.Cleanup(server.Close)
		z := &zone{S3: objectstest.Client(t, server.URL, objectstest.Keys)}
		if _, err := z.Get(t.Context(), "id", 0, -1); err != nil {
			t.Fatal(err)
		}
		var s Stores
		s.view.Store(&view{zones: []*zone{z, z, z}})
		if got := store.Room(s.Over(&bounded{room: room})); got != want {
			t.Errorf("with %d bytes in each pack store the room is %d, not %d", each, got, want)
		}
	}
}

func TestPackStoresAreVettedBesideAFullMainStore(t *testing.T) {
	urls := []string{objectstest.Start(t), objectstest.Start(t), objectstest.Start(t)}
	open := func(url string) (*store.S3, error) { return objectstest.Client(t, url, objectstest.Keys), nil }
	s := New(Config{Main: &bounded{}, Log: slog.Default(), Open: open})
	if _, err := s.vet(t.Context(), "ours", urls); err != nil {
		t.Error(err)
	}
	s.config.Main = objectstest.Client(t, urls[1], objectstest.Keys)
	if _, err := s.vet(t.Context(), "ours", urls); err == nil || !strings.Contains(err.Error(), "--store and "+urls[1]) {
		t.Errorf("a pack store that is the main one got %v", err)
	}
}
