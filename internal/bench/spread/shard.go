package spread

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects"
)

// shard is one bundled store.
type shard struct {
	address string
	kept    context.Context // ends when it is given up
	giveUp  context.CancelFunc
}

func kept(shards []*shard) []*shard {
	return slices.DeleteFunc(slices.Clone(shards), func(s *shard) bool { return s.kept.Err() != nil })
}

// watch gives a shard up for good once it has been silent for too long. It never gives up a second, whose objects may have no other copy.
func (f *Front) watch(s *shard) {
	const probes = 10 // within the silence
	for heard, missed := time.Now(), 0; time.Since(heard) < f.Silence || missed < 2; time.Sleep(f.Silence / probes) {
		if s.kept.Err() != nil {
			return
		} else if missed++; f.isUp(s) {
			heard, missed = time.Now(), 0
		}
	}
	if f.lostOne.CompareAndSwap(false, true) {
		if s.giveUp(); f.OnLoss != nil {
			f.OnLoss(s.address)
		}
	}
}

func (f *Front) isUp(s *shard) bool {
	ctx, cancel := context.WithTimeout(s.kept, f.Silence/2)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+s.address+objects.HealthPath, nil)
	if err != nil {
		return false
	}
	response, err := f.transport.RoundTrip(request)
	if err != nil {
		return false
	}
	return response.Body.Close() == nil
}
