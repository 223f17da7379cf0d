package limit

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestARushOfMissesMakesFewRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keys = 1000
		var cache sync.Map
		var requests atomic.Int64
		rush := Rush[int]{Fill: func(keys []int) {
			requests.Add(1)
			time.Sleep(5 * time.Millisecond)
			for _, key := range keys {
				cache.Store(key, true)
			}
		}}
		var callers sync.WaitGroup
		for i := range 5 * keys {
			callers.Go(func() {
				defer rush.Miss(t.Context(), i%keys)()
				if _, ok := cache.Load(i % keys); !ok {
					rush.Fill([]int{i % keys})
				}
			})
		}
		if callers.Wait(); requests.Load() > 1+keys/rushKeys+rushAbove+rushRunning {
			t.Errorf("%d requests", requests.Load())
		}
	})
}
