package operating

import (
	flags "flag"
	"fmt"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/test/cluster"
)

var tokenBatches = flags.Int("token-batches", 40, "how many thousand tokens TestThousandsOfTokensAtOnce makes")

func TestThousandsOfTokensAtOnce(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{})
	d := depotOf(t, c, "scans")
	admin, err := client.New(client.Config{URLs: d.URLs, Token: d.Token})
	must(t, err)
	samples, began := make([]client.Token, *tokenBatches), time.Now()
	var group errgroup.Group
	group.SetLimit(4)
	for b := range samples {
		group.Go(func() error {
			asked := make([]client.Token, auth.MaxBatch)
			for i := range asked {
				n := uint32(b*len(asked)+i) * 2654435761 // so that every batch has names from all over
				asked[i] = client.Token{Name: fmt.Sprintf("depot-%08x", n), Right: "append", Tables: []string{"scans"}, Producer: fmt.Sprintf("p%08x", n)}
			}
			made, err := admin.CreateTokens(t.Context(), asked)
			if err == nil {
				samples[b] = made[b%len(made)]
			}
			return err
		})
	}
	must(t, group.Wait())
	t.Logf("made in %v", time.Since(began))
	must(t, admin.RevokeToken(t.Context(), samples[0].Name))
	bites := time.After(auth.MaxAge)
	c.Kill("node-2")
	c.Restart("node-2")
	c.AwaitReady(patience, "node-1", "node-2", "node-3")
	<-bites
	for _, url := range d.URLs {
		for i, token := range samples {
			status := http.StatusOK
			if i == 0 {
				status = http.StatusUnauthorized
			}
			(&cluster.Caller{URLs: []string{url}, Token: token.Secret, Client: d.Client}).Expect(t, status, http.MethodGet, "/v1/tables/scans/producers/"+token.Producer, "")
		}
		t.Log(regexp.MustCompile(`(?m)^go_memstats_(heap_alloc|next_gc)_bytes .*`).FindAllString(d.at(url).expect(t, http.StatusOK, http.MethodGet, "/metrics", ""), -1))
	}
	count, last, began := 0, "", time.Now()
	for more := true; more; {
		page, next, err := admin.TokensAfter(t.Context(), last, 9999)
		must(t, err)
		for _, token := range page {
			if token.Name <= last {
				t.Fatalf("%s follows %s", token.Name, last)
			}
			count, last = count+1, token.Name
		}
		more = next == last
	}
	if t.Logf("listed in %v", time.Since(began)); count != len(samples)*auth.MaxBatch-1 {
		t.Errorf("the pages have %d tokens", count)
	}
}

func TestTokensOfABatchAreLikeAnyOthers(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 2})
	d := depotOf(t, c, "scans")
	admin, err := client.New(client.Config{URLs: d.URLs, Token: d.Token})
	must(t, err)
	array := func(names ...string) string {
		return `[{"right": "read", "name": "` + strings.Join(names, `"}, {"right": "read", "name": "`) + `"}]`
	}
	single, err := admin.CreateToken(t.Context(), client.Token{Name: "b", Right: "read"})
	must(t, err)
	made, err := admin.CreateTokens(t.Context(), []client.Token{
		{Name: "d", Right: "admin"}, {Name: "a", Right: "write", Tables: []string{"scans", "x"}, Producer: "a"},
		{Name: "c", Right: "read", Tables: []string{"wages"}, ExpiresAt: time.Now().Add(time.Hour).Truncate(time.Second)},
	})
	must(t, err)
	newCaller(d.URLs, made[1].Secret).expect(t, http.StatusOK, http.MethodPost, "/v1/tables/scans/rows", `{"id": 1}`)
	newCaller(d.URLs, made[2].Secret).expect(t, http.StatusForbidden, http.MethodGet, "/v1/tables/scans", "")
	newCaller(d.URLs, made[0].Secret[:24]+made[2].Secret[24:]).expect(t, http.StatusUnauthorized, http.MethodGet, "/v1/tables", "")
	for body, status := range map[string]int{
		array("new", "b"): 409, array("new", "c"): 409, `{"name": "c", "right": "read"}`: 409, array("new", "new"): 400, array("new", "b d"): 400, "[]": 400, "[null]": 400,
		`[{"name": "new", "right": "read", "tabels": ["x"]}]`: 400, `[{"name": "new", "right": "read", "tables": null}]`: 400, array(slices.Repeat([]string{"n"}, 1001)...): 400,
	} {
		d.expect(t, status, http.MethodPost, "/v1/tokens", body)
	}
	want := []client.Token{made[1], single, made[2], made[0]}
	for i := range want {
		want[i].Secret = ""
	}
	page, next, err := admin.TokensAfter(t.Context(), "", 4)
	if whole, _ := admin.Tokens(t.Context()); err != nil || next != "" || !reflect.DeepEqual(page, want) || len(whole) != 4 || whole[0].Name != "b" {
		t.Errorf("the page is %v, %q, %v, and the list is %v", page, next, err, whole)
	}

	// A revoked admin makes no heir, and a late copy of a request brings no name back.
	revision := d.Expect(t, http.StatusOK, http.MethodGet, "/v1/cluster", "").Header.Get("Turntable-Revision")
	for _, name := range []string{"a", "c", "d"} {
		d.at(d.URLs[0]).expect(t, http.StatusOK, http.MethodDelete, "/v1/tokens/"+name, "")
	}
	newCaller(d.URLs[1:], made[0].Secret).expect(t, http.StatusUnauthorized, http.MethodPost, "/v1/tokens", `{"name": "heir", "right": "admin"}`)
	d.Expect(t, http.StatusConflict, http.MethodPost, "/v1/tokens", array("d"), "Turntable-Revision", revision)
	d.expect(t, http.StatusNotFound, http.MethodDelete, "/v1/tokens/d", "")

	// An expired token's name is free, and a batch goes once all its tokens have.
	expires := time.Now().Add(5 * time.Second)
	_, err = admin.CreateTokens(t.Context(), []client.Token{{Name: "d", Right: "read", ExpiresAt: expires}, {Name: "e", Right: "read", ExpiresAt: expires}})
	must(t, err)
	time.Sleep(time.Until(expires))
	d.expect(t, http.StatusCreated, http.MethodPost, "/v1/tokens", array("d"))
	stored := openCatalog(t, c)
	cluster.Eventually(t, patience, func() error {
		all, err := stored.TokenChanges(t.Context(), catalog.TokenCursor{})
		if err == nil && len(all.Batches)+len(all.Tombstones) != 1 {
			return fmt.Errorf("the catalog has %d batches and %d tombstones", len(all.Batches), len(all.Tombstones))
		}
		return err
	})
	newCaller(d.URLs, made[0].Secret).expect(t, http.StatusUnauthorized, http.MethodGet, "/v1/tables", "")

	for round := range 10 {
		name := fmt.Sprint("prize-", round)
		var winners atomic.Int32
		var group errgroup.Group
		for i, body := range []string{array(name, name+"a"), array(name, name+"b"), strings.Trim(array(name), "[]")}[:2+round%2] {
			group.Go(func() error {
				if status, answer := d.at(d.URLs[i%2]).call(http.MethodPost, "/v1/tokens", body); status == http.StatusCreated {
					winners.Add(1)
				} else if status != http.StatusConflict {
					return fmt.Errorf("%d %s", status, answer)
				}
				return nil
			})
		}
		if must(t, group.Wait()); winners.Load() != 1 {
			t.Fatalf("%d requests got the name %s", winners.Load(), name)
		}
	}
}
