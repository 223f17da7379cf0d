package load

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/turntable-db/turntable/client"
)

// notes is what the cluster keeps of the loads into one table, beside the names of their writes: where the files
// were, how far they got, and hashes of some rows. A note names a write, or passes rows over, only after --new or --same-file.
type notes struct {
	client *client.Client
	table  string

	mu  sync.Mutex
	err error // the first failure, after which nothing more is tried
}

func hashed(s string) string {
	sum := sha256.Sum256([]byte(s))
	return fmt.Sprintf("%x", sum[:16])
}

// atOnce calls do for each of the notes, since each takes a request to the store.
func atOnce(all []*filed, do func(*filed)) {
	var calls sync.WaitGroup
	for _, f := range all {
		if f.key != "" {
			calls.Go(func() { do(f) })
		}
	}
	calls.Wait()
}

func (n *notes) usable() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.err == nil
}

// get returns the note as it is stored, or nil.
func (n *notes) get(ctx context.Context, key string, into any) (stored json.RawMessage) {
	if !n.usable() {
		return nil
	}
	stored, err := n.client.LoadNote(ctx, n.table, hashed(key))
	if n.note(err); json.Unmarshal(stored, into) != nil {
		return nil
	}
	return stored
}

// put removes the note if value is nil.
func (n *notes) put(ctx context.Context, key string, value any) {
	if n.usable() {
		n.note(n.client.SetLoadNote(ctx, n.table, hashed(key), value))
	}
}

func (n *notes) note(err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if err != nil {
		n.err = fmt.Errorf("%w\n%s", err, carryOn)
	}
}
