package bench

import (
	"context"
	"crypto/rand"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
)

// floorObjectSize is about that of a 20-row Parquet file.
const floorObjectSize = 2500

// Floor measures the least that a write could cost in this design: one plain PUT, and then
// one compare-and-swap, with no turn between them.
type Floor struct {
	store   store.Store
	catalog *catalog.Client
	prefix  string
	body    []byte
	samples atomic.Int64
}

// OpenFloor connects to a cluster's store and catalog.
func OpenFloor(ctx context.Context, s store.Config, c catalog.Config) (*Floor, error) {
	objects, err := store.Open(ctx, s)
	if err != nil {
		return nil, err
	}
	client, err := catalog.Open(c)
	if err != nil {
		return nil, err
	}
	f := &Floor{store: objects, catalog: client, prefix: "bench/" + rand.Text() + "/", body: make([]byte, floorObjectSize)}
	_, err = rand.Read(f.body)
	return f, err
}

func (f *Floor) key(sample int64) string { return f.prefix + strconv.FormatInt(sample, 10) }

func (f *Floor) sample(ctx context.Context) error {
	if err := f.store.Put(ctx, f.key(f.samples.Add(1)), f.body); err != nil {
		return err
	}
	return f.catalog.Floor(ctx, "bench")
}

// catalogMiB returns the size of the catalog's database, or 0 if it does not say in time.
func (f *Floor) catalogMiB(ctx context.Context) float64 {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	size, _ := f.catalog.Size(ctx)
	return float64(size) / (1 << 20)
}

// Close hangs up, and deletes the objects that the samples left in the store.
func (f *Floor) Close(ctx context.Context) error {
	f.catalog.Close()
	var keys []string
	for sample := range f.samples.Load() {
		keys = append(keys, f.key(sample+1))
	}
	for batch := range slices.Chunk(keys, 1000) {
		if err := f.store.Delete(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}
