package door

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
)

const (
	recheckEvery = 500 * time.Millisecond
	// A check may wait for the catalog. Side by side, all of them wait for the same call.
	parallelChecks = 1024
)

// Watchlist checks again the tokens of whatever a client can keep open for as long as it likes: reads,
// bodies that are still arriving, and Kafka's connections. Its timer runs only while there are any.
type Watchlist struct {
	Auth auth.Authorizer

	mu       sync.Mutex
	all      []*Watch
	checking bool // a recheck is running or due
}

// Watch is an entry of a Watchlist.
type Watch struct {
	Token string
	// Failed is called at each recheck that finds the token revoked, or cannot tell. It must not block.
	Failed interface{ TokenFailed(cause error) }

	index int
	old   bool // it has been open at an earlier recheck
}

// Add must be followed by Remove, after which w is not called again.
func (l *Watchlist) Add(w *Watch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w.index, l.all = len(l.all), append(l.all, w)
	if !l.checking {
		l.checking = true
		time.AfterFunc(recheckEvery, l.recheck)
	}
}

// Remove ends a watch.
func (l *Watchlist) Remove(w *Watch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := len(l.all) - 1
	l.all[w.index] = l.all[last]
	l.all[w.index].index = w.index
	l.all[last], l.all = nil, l.all[:last]
}

// Len returns the number of watches.
func (l *Watchlist) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.all)
}

func (l *Watchlist) recheck() {
	verdicts := map[string]*error{}
	l.mu.Lock()
	for _, w := range l.all {
		if w.old && verdicts[w.Token] == nil {
			verdicts[w.Token] = new(error)
		}
		w.old = true
	}
	l.mu.Unlock()

	var checks sync.WaitGroup
	for tokens := range slices.Chunk(slices.Collect(maps.Keys(verdicts)), 1+len(verdicts)/parallelChecks) {
		checks.Go(func() {
			for _, token := range tokens {
				_, *verdicts[token] = l.Auth.Identify(token)
			}
		})
	}
	checks.Wait()

	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.all {
		if verdict := verdicts[w.Token]; verdict != nil && *verdict != nil {
			w.Failed.TokenFailed(*verdict)
		}
	}
	l.checking = len(l.all) > 0
	if l.checking {
		time.AfterFunc(recheckEvery, l.recheck)
	}
}
