package storefaults

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

func startWithAProxyEach(t *testing.T) (*rig, map[string]*proxy) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: len(nodes), Env: []string{"TURNTABLE_EPOCH_LENGTH=250ms"}})
	r, proxies := &rig{Cluster: c, t: t}, map[string]*proxy{}
	c.Terminate(nodes...)
	for _, name := range nodes {
		p, address := newProxy(t, c)
		if err := c.Cluster.Restart(name, "--store", address); err != nil {
			t.Fatal(err)
		}
		proxies[name] = p
	}
	return r, proxies
}

// Such a holder stays a member and swaps its peers' files. With no checkpoints, the tail would
// grow until every node refused the table's writes. Each node has its go, since one of them
// also has the cluster's jobs.
func TestCheckpointsGoOnWhenOnlyTheHolderHasLostTheStore(t *testing.T) {
	r, proxies := startWithAProxyEach(t)
	for i, holder := range nodes {
		r.AwaitReady(30*time.Second, nodes...)
		other, path := nodes[(i+1)%len(nodes)], "/v1/tables/notes_"+holder[len(holder)-1:]
		r.expect(http.StatusCreated, holder, "PUT", path, "", `{"columns":[{"name":"note","type":"string"}]}`)
		r.expect(http.StatusOK, holder, "POST", path+"/rows", "first", row("first"))
		proxies[holder].set(answer(http.StatusServiceUnavailable))
		r.expect(http.StatusOK, other, "POST", path+"/rows", "second", row("second"))
		cluster.Eventually(t, 30*time.Second, func() error {
			if _, versions := r.expect(http.StatusOK, other, "GET", path+"/versions", "", ""); !bytes.Contains(versions, []byte("checkpoint")) {
				return errors.New("no checkpoint while " + holder + " holds the turn")
			}
			return nil
		})
		proxies[holder].set(honest)
	}
}

// The owner is the one that should make them. It refuses writes, and so loses its tables.
func TestCheckpointsGoOnWhenOnlyTheOwnerHasLostTheStore(t *testing.T) {
	checkpointsGoOnWithoutTheOwner(t, answer(http.StatusServiceUnavailable), false)
}

// Its probes pass, so it stays the owner. Its standby, another node in each epoch, must step in.
func TestAStandbyStepsInForAnOwnerThatCannotStoreACheckpoint(t *testing.T) {
	checkpointsGoOnWithoutTheOwner(t, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method != http.MethodGet && strings.Contains(r.URL.Path, "/"+table.TablesPrefix) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			next.ServeHTTP(w, r)
		}
	}, true)
}

func checkpointsGoOnWithoutTheOwner(t *testing.T, fault behaviour, staysOwner bool) {
	r, proxies := startWithAProxyEach(t)
	for n, untried := 0, slices.Clone(nodes); len(untried) > 0; n++ {
		r.AwaitReady(30*time.Second, nodes...)
		name := fmt.Sprint("notes_", n)
		path := "/v1/tables/" + name
		r.expect(http.StatusCreated, "node-1", "PUT", path, "", `{"columns":[{"name":"note","type":"string"}]}`)
		owner := r.owner(name)
		if !slices.Contains(untried, owner) {
			continue
		}
		untried = slices.DeleteFunc(untried, func(node string) bool { return node == owner })
		other := nodes[(slices.Index(nodes, owner)+1)%len(nodes)]
		proxies[owner].set(fault)
		r.expect(http.StatusOK, other, "POST", path+"/rows", "first", row("first"))
		cluster.Eventually(t, 30*time.Second, func() error {
			if _, versions := r.expect(http.StatusOK, other, "GET", path+"/versions", "", ""); !bytes.Contains(versions, []byte("checkpoint")) {
				return errors.New("no checkpoint while " + owner + " owns the table")
			}
			return nil
		})
		if staysOwner && r.owner(name) != owner {
			t.Fatal("the table has changed owners, which proves nothing")
		}
		proxies[owner].set(honest)
	}
}

// Two of these nodes upload nothing themselves, so no failed pack tells them.
func TestEachNodeNoticesThatItHasLostTheStore(t *testing.T) {
	r, proxies := startWithAProxyEach(t)
	for _, name := range nodes {
		r.AwaitReady(30*time.Second, nodes...)
		proxies[name].set(answer(http.StatusServiceUnavailable))
		cluster.Eventually(t, 2*time.Second, func() error {
			a := r.Caller(name, history.StallLimit).Call("GET", "/readyz", "")
			if a.Err != nil {
				t.Fatal(a.Err)
			}
			if a.Status != http.StatusServiceUnavailable {
				return errors.New(name + " is still ready")
			}
			return nil
		})
		proxies[name].set(honest)
	}
}

func (r *rig) owner(table string) (owner string) {
	cluster.Eventually(r.t, 30*time.Second, func() error {
		var status struct {
			Members []any
			Tables  []struct{ Name, Owner string }
		}
		_, body := r.expect(http.StatusOK, "node-1", "GET", "/v1/status", "", "")
		err := json.Unmarshal(body, &status)
		for _, t := range status.Tables {
			if owner = t.Owner; t.Name == table && len(status.Members) == len(nodes) {
				return err
			}
		}
		return fmt.Errorf("the status does not show %s on a whole cluster: %s", table, body)
	})
	return owner
}
