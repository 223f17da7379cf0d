package storefaults

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/test/cluster"
)

// A holder reads the dedup index from the store. One that could only write to the store once kept
// its turn, because a probe that wrote was taken for proof that all was well.
func TestWritesGoOnWhenTheHolderCanWriteToTheStoreButNotReadIt(t *testing.T) {
	for name, fault := range map[string]behaviour{"refused": answer(http.StatusForbidden), "failing": answer(http.StatusInternalServerError), "hanging": hang} {
		t.Run(name, func(t *testing.T) {
			r, proxies := startWithAProxyEach(t)
			r.AwaitReady(30*time.Second, nodes...)
			r.expect(http.StatusCreated, "node-1", "PUT", "/v1/tables/notes", "", `{"columns":[{"name":"note","type":"string"}]}`)
			r.expect(http.StatusOK, "node-1", "POST", rowsPath, "old", row("old"))
			cluster.Eventually(t, 30*time.Second, func() error {
				if kind, _ := r.newestVersion(); kind != "checkpoint" {
					return fmt.Errorf("the newest version is of kind %s", kind)
				}
				return nil
			})
			r.expect(http.StatusOK, "node-1", "POST", rowsPath, "new", row("new"))
			_, holder := r.newestVersion()
			proxies[holder].set(only("GET", fault))

			// Each writer also repeats the archived write, which the holder can only find in the store.
			var writers sync.WaitGroup
			for _, node := range slices.DeleteFunc(slices.Clone(nodes), func(n string) bool { return n == holder }) {
				writers.Go(func() {
					for i, began := 0, time.Now(); time.Since(began) < 5*time.Second; i++ {
						for _, key := range []string{fmt.Sprint(node, "-", i), "old"} {
							if a := r.Caller(node, history.StallLimit).Call("POST", rowsPath, row(key), "Idempotency-Key", key); a.Status != http.StatusOK {
								t.Errorf("while %s could not read, the write %s through %s got %v", holder, key, node, a)
								return
							}
						}
						time.Sleep(20 * time.Millisecond)
					}
				})
			}
			writers.Wait()
			proxies[holder].set(honest)
			r.AwaitReady(history.StallLimit, nodes...)
			if _, rows := r.expect(http.StatusOK, holder, "GET", rowsPath+"?where=note.eq.old", "", ""); string(rows) != row("old") {
				t.Errorf("the repeated write is there as %q", rows)
			}
		})
	}
}

// newestVersion returns its kind, and the node that held its turn.
func (r *rig) newestVersion() (kind, node string) {
	var v struct{ Kind, Node string }
	_, versions := r.expect(http.StatusOK, "node-1", "GET", "/v1/tables/notes/versions", "", "")
	for line := range bytes.Lines(versions) {
		must(0, json.Unmarshal(line, &v))
	}
	return v.Kind, v.Node
}
