package operating

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/client"
	bundled "github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestADepotReachesNoOtherDepotsNames(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 2, Env: fastEpochs})
	d := depotOf(t, c, "scans")
	depotOf(t, c, "wages")
	bound := func(name, producer string) *caller {
		return newCaller(d.URLs, makeToken(t, c, name, "--right", "append", "--tables", "scans", "--producer", producer))
	}
	long := strings.Repeat("p", 128)
	north, spare, south, wordy := bound("north", "n"), bound("spare", "n"), bound("south", "s"), bound("wordy", long)
	const rows, landed, repeated = "/v1/tables/scans/rows", `"duplicate":false`, `"duplicate":true`
	send := func(who *caller, status int, says string, id int, headers ...string) {
		t.Helper()
		if a := who.Expect(t, status, http.MethodPost, rows, fmt.Sprintf(`{"id": %d}`, id), headers...); !strings.Contains(a.Body, says) {
			t.Errorf("write %d with %v: %v", id, headers, a)
		}
	}
	first := []string{"Turntable-Producer", "n", "Turntable-Sequence", "1"}
	send(south, http.StatusForbidden, "not_written", 0, first...)
	send(south, http.StatusOK, landed, 1, "Idempotency-Key", "n/1")
	send(north, http.StatusOK, landed, 2, first...)
	send(south, http.StatusForbidden, "not_written", 2, first...)
	send(north, http.StatusOK, landed, 3)
	for _, says := range []string{landed, repeated} {
		send(north, http.StatusOK, says, 4, "Idempotency-Key", "k")
		send(spare, http.StatusOK, repeated, 4, "Idempotency-Key", "k")
		send(south, http.StatusOK, says, 5, "Idempotency-Key", "k")
		send(d.caller, http.StatusOK, says, 6, "Idempotency-Key", "k")
		send(d.caller, http.StatusOK, says, 7, "Idempotency-Key", "n:k")
		send(wordy, http.StatusOK, says, 8, "Idempotency-Key", long)
		// The second time, the names come from the archive.
		for began := time.Now(); !strings.Contains(d.expect(t, http.StatusOK, http.MethodGet, "/v1/tables/scans/versions", ""), "checkpoint"); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatal("no checkpoint")
			}
		}
	}
	history := d.expect(t, http.StatusOK, http.MethodGet, "/v1/tables/scans/versions", "")
	for _, key := range []string{"s:n/1", "n/1", "n:k", "s:k", "k", long + ":" + long} {
		if !strings.Contains(history, `"key":"`+key+`"`) {
			t.Errorf("the history lacks the key %s:\n%s", key, history)
		}
	}
	there := north.expect(t, http.StatusForbidden, http.MethodPost, "/v1/tables/wages/rows", `{"id": 1}`)
	if absent := north.expect(t, http.StatusForbidden, http.MethodPost, "/v1/tables/absent/rows", `{"id": 1}`); absent != there {
		t.Errorf("a table that exists gets %s, and one that does not %s", there, absent)
	}
	d.expect(t, http.StatusBadRequest, http.MethodPost, "/v1/tokens", `{"name": "slip", "right": "append", "producer": ""}`)
}

// The old limit was about 3,700.
func TestManyTokensMadeThroughAllNodesAtOnce(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{})
	d := depotOf(t, c, "scans")
	admin, err := client.New(client.Config{URLs: d.URLs, Token: makeToken(t, c, "admin", "--right", "admin")})
	must(t, err)
	d.Client.Transport = &http.Transport{MaxIdleConnsPerHost: 48}
	holders := make([]*caller, 5000)
	var group errgroup.Group
	group.SetLimit(48)
	for i := range holders {
		group.Go(func() error {
			token, err := admin.CreateToken(t.Context(), client.Token{Name: fmt.Sprint("depot-", i), Right: "append", Producer: fmt.Sprint("p", i)})
			holders[i] = &caller{&cluster.Caller{URLs: d.URLs, Token: token.Secret, Client: d.Client}}
			for n := 0; i%50 == 0 && n < len(d.URLs) && err == nil; n++ {
				if status, answer := holders[i].call(http.MethodPost, "/v1/tables/scans/rows", `{"id": 1}`); status != http.StatusOK {
					err = fmt.Errorf("a new token got %d %s", status, answer)
				}
			}
			if i%2 == 1 && err == nil {
				err = admin.RevokeToken(t.Context(), token.Name)
			}
			return err
		})
	}
	must(t, group.Wait())
	c.Kill("node-2")
	c.Restart("node-2")
	time.Sleep(auth.MaxAge)
	c.AwaitReady(patience, "node-1", "node-2", "node-3")
	// Side by side, since each use of a revoked token waits for a refresh.
	for i, holder := range holders {
		group.Go(func() error {
			for range d.URLs { // 403 shows that the node knows the token.
				if status, answer := holder.call(http.MethodGet, "/v1/tables", ""); status != []int{http.StatusForbidden, http.StatusUnauthorized}[i%2] {
					return fmt.Errorf("token %d got %d %s", i, status, answer)
				}
			}
			return nil
		})
	}
	must(t, group.Wait())
	listed, err := admin.Tokens(t.Context())
	if must(t, err); len(listed) != 1+len(holders)/2 || listed[0].Name != "admin" || "depot-"+listed[1].Producer[1:] != listed[1].Name {
		t.Errorf("%d tokens are listed, starting with %v", len(listed), listed[:2])
	}
}

func TestOneTokensFloodGetsThe429s(t *testing.T) {
	// The store is too slow for either. The first fills a node's memory, and the second only its queue.
	for name, flood := range map[string]struct{ clients, rows int }{"large writes": {900, 4000}, "small writes": {2000, 200}} {
		t.Run(name, func(t *testing.T) {
			c := cluster.Start(t, up.Config{Nodes: 1, StoreThrottle: bundled.Throttle{MiBPerSecond: 2}})
			d := depotOf(t, c, "scans")
			var body strings.Builder
			for i := range uint64(flood.rows) {
				fmt.Fprintf(&body, "{\"id\": %d}%30s\n", i*0x9e3779b97f4a7c15>>1, "")
			}
			var clients sync.WaitGroup
			var over atomic.Bool
			var floodRefused, depotsServed atomic.Int64
			for i := range 20 {
				depot := newCaller(d.URLs, makeToken(t, c, fmt.Sprint("depot-", i), "--right", "append"))
				clients.Go(func() {
					for ; !over.Load(); time.Sleep(200 * time.Millisecond) {
						switch status, answer := depot.call(http.MethodPost, "/v1/tables/scans/rows", `{"id": 1}`+strings.Repeat(" ", 30<<10)); {
						case status == http.StatusTooManyRequests:
							t.Errorf("depot %d was refused: %s", i, answer)
							return
						case status == http.StatusOK && floodRefused.Load() > 0:
							depotsServed.Add(1)
						}
					}
				})
			}
			flooder := newCaller(d.URLs, makeToken(t, c, "flooder", "--right", "append"))
			flooder.Client.Transport = &http.Transport{MaxIdleConnsPerHost: flood.clients}
			for range flood.clients {
				clients.Go(func() {
					for !over.Load() {
						if status, _ := flooder.call(http.MethodPost, "/v1/tables/scans/rows", body.String()); status != http.StatusOK {
							if time.Sleep(100 * time.Millisecond); status == http.StatusTooManyRequests {
								floodRefused.Add(1)
							}
						}
					}
				})
			}
			for began := time.Now(); (floodRefused.Load() < 5000 || depotsServed.Load() < 60) && !t.Failed(); time.Sleep(100 * time.Millisecond) {
				if time.Since(began) > patience {
					t.Errorf("the flood got %d refusals, and meanwhile %d of the depots' writes landed", floodRefused.Load(), depotsServed.Load())
				}
			}
			over.Store(true)
			clients.Wait()
		})
	}
}

func TestAReinstalledDepotLearnsItsLastSequence(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 2, Env: fastEpochs})
	d := depotOf(t, c, "scans")
	depotOf(t, c, "wages")
	const path = "/v1/tables/scans/producers/a%2Fb"
	own := newCaller(d.URLs, makeToken(t, c, "own", "--right", "append", "--tables", "scans", "--producer", "a/b"))
	expectLast := func(want int) {
		t.Helper()
		for _, url := range d.URLs {
			if got := own.at(url).expect(t, http.StatusOK, http.MethodGet, path, ""); got != fmt.Sprintf("{\"last_sequence\":%d}\n", want) {
				t.Fatalf("want %d, got %s", want, got)
			}
		}
	}
	expectLast(0)
	own.Expect(t, http.StatusOK, http.MethodPost, "/v1/tables/scans/rows", `{"id": 1}`, "Turntable-Series", "a/b", "Turntable-Sequence", "99")
	highest := 0
	for _, sequence := range []int{7, 3, 40, 39} {
		own.Expect(t, http.StatusOK, http.MethodPost, "/v1/tables/scans/rows", `{"id": 1}`, "Turntable-Producer", "a/b", "Turntable-Sequence", fmt.Sprint(sequence))
		highest = max(highest, sequence)
		cluster.Eventually(t, patience, func() error { // at every stage of the write's way into the archive
			expectLast(highest)
			history := lines[struct{ Kind string }](t, d.expect(t, http.StatusOK, http.MethodGet, "/v1/tables/scans/versions", ""))
			if history[len(history)-1].Kind != "checkpoint" {
				return errors.New("there is no checkpoint")
			}
			return nil
		})
		expectLast(highest)
	}
	newCaller(d.URLs, makeToken(t, c, "reader", "--tables", "scans")).expect(t, http.StatusOK, http.MethodGet, path, "")
	newCaller(d.URLs, makeToken(t, c, "unbound", "--right", "append")).expect(t, http.StatusForbidden, http.MethodGet, path, "")
	own.expect(t, http.StatusForbidden, http.MethodGet, "/v1/tables/scans/producers/other", "")
	own.expect(t, http.StatusForbidden, http.MethodGet, "/v1/tables/wages/producers/a%2Fb", "")
	d.expect(t, http.StatusBadRequest, http.MethodGet, path+"%1Fa%2Fb", "")
	d.expect(t, http.StatusNotFound, http.MethodGet, "/v1/tables/absent/producers/p", "")
}

func TestExpiryEndsATokenAndWhatItHasOpen(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 2})
	d := depotOf(t, c, "scans")
	for _, when := range []string{"", "2020-01-01T00:00:00Z", "0001-01-01T00:00:00Z", "9999-12-31T23:59:59-01:00"} {
		d.expect(t, http.StatusBadRequest, http.MethodPost, "/v1/tokens", `{"name": "slip", "right": "read", "expires_at": "`+when+`"}`)
	}
	expires := time.Now().Add(10 * time.Second)
	token := makeToken(t, c, "brief", "--right", "write", "--expires-at", expires.Format(time.RFC3339Nano))
	follower := hold(t, d.URLs[1], 1, head("GET /v1/tables/scans/rows?follow=true", token, 0))[0]
	if status := statusOn(t, follower); status != http.StatusOK {
		t.Fatalf("the follower got %d", status)
	}
	if _, err := io.Copy(io.Discard, follower); errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(expires) {
		t.Fatalf("the follower ended %v after the token: %v", time.Since(expires), err)
	}
	for _, path := range []string{"/v1/tables/scans/rows", "/iceberg/v1/config"} {
		newCaller(d.URLs, token).expect(t, http.StatusUnauthorized, http.MethodGet, path, "")
	}
	newCaller(d.URLs, token).expect(t, http.StatusUnauthorized, http.MethodPost, "/v1/tables/scans/rows", `{"id": 1}`)
	stored := openCatalog(t, c)
	cluster.Eventually(t, patience, func() error {
		for record, err := range stored.Tokens(t.Context()) {
			return errors.Join(fmt.Errorf("the catalog still has %s", record), err)
		}
		return nil
	})
}
