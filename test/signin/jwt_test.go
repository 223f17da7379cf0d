package signin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/test/cluster"
	"github.com/turntable-db/turntable/test/issuer"
)

const rules = `[
	{"claim": "groups", "has": "depots", "right": "write", "tables": ["scans"], "where": {"column": "depot", "claim": "depot_id"}},
	{"claim": "groups", "has": "admins", "right": "admin"}
]`

var york, admins = issuer.Claims{"groups": []string{"depots"}, "depot_id": "york"}, issuer.Claims{"groups": "admins"}

func until(end time.Time) issuer.Claims { return issuer.Claims{"groups": "admins", "exp": end.Unix()} }

func TestAJWTGoesWhereverATokenDoes(t *testing.T) {
	provider := issuer.Start(time.Hour)
	t.Cleanup(provider.Close)
	s := start(t, provider.NodeEnv(t.TempDir(), rules)...)
	admin, van := s.as(provider.Sign("ada", admins)), s.as(provider.Sign("van-1", york))
	admin.expect(201, "POST /v1/tables/scans/columns", `{"name": "_turntable_writer", "type": "string"}`)

	van.expect(200, "POST "+scans, row("york", 1), "Idempotency-Key", "k")
	s.as(provider.Sign("van-1", york)).expect(200, "POST "+scans, row("york", 1), "Idempotency-Key", "k")
	van.expect(403, "POST "+scans, row("leeds", 9))
	van.expect(403, "GET /iceberg/v1/namespaces/default/tables/scans", "")
	van.sees("1", scans)
	admin.sees("1", scans+"?where=_turntable_writer.eq.oidc:van-1")

	s.as(provider.Sign("guest", nil)).expect(403, "GET "+scans, "")
	s.as(provider.Sign("ada", until(time.Now()))).expect(401, "GET "+scans, "")
	admin.expect(403, "POST /v1/tokens", `{"name": "lasting", "right": "admin"}`)
	s.admin.expect(201, "POST /v1/tokens", `{"name": "stolen", "right": "admin"}`)
	admin.expect(200, "DELETE /v1/tokens/stolen", "")

	staging := func(subject string) string {
		var loaded struct{ Metadata struct{ Location string } }
		s.must(json.Unmarshal([]byte(s.as(provider.Sign(subject, admins)).expect(200, "GET /iceberg/rw/v1/namespaces/default/tables/scans", "").Body), &loaded))
		return filepath.Dir(loaded.Metadata.Location)
	}
	if first := staging("ada"); first != staging("ada") || first == staging("bob") {
		t.Errorf("the staging prefix %s does not go by the subject", first)
	}

	checked := func() float64 { return s.Metric("node-1", "turntable_jwts_checked_total") }
	van.At(van.URLs[0]).Expect(t, 200, "GET", scans, "")
	before := checked()
	if van.At(van.URLs[0]).Expect(t, 200, "POST", scans, row("york", 1), "Idempotency-Key", "k"); before == 0 || checked() != before {
		t.Errorf("the node had checked %v JWTs, and after a known one %v", before, checked())
	}

	provider.AddKey()
	for range admin.URLs {
		s.as(provider.Sign("van-1", york)).sees("1", scans)
	}
	provider.Down.Store(true)
	s.as(provider.Sign("van-2", york)).sees("1", scans)

	file := filepath.Join(t.TempDir(), "token")
	s.must(os.WriteFile(file, []byte(van.Token+"\n"), 0o600))
	if rows := s.command(true, "", "", "read", "scans", "--token-file", file); !strings.Contains(rows, "york") || strings.Contains(rows, "leeds") {
		t.Errorf("the command prints %s", rows)
	}
}

func TestTheClientGoesOnWithItsNextJWT(t *testing.T) {
	provider := issuer.Start(time.Hour)
	t.Cleanup(provider.Close)
	s := start(t, provider.NodeEnv(t.TempDir(), rules)...)
	// The source gives one that has expired, then one that soon will, and then lasting ones.
	var asked int
	var end time.Time
	c, err := client.New(client.Config{URLs: s.admin.URLs, TokenSource: func(context.Context) (string, error) {
		if asked++; asked == 1 {
			end = time.Now().Add(4 * time.Second)
			return provider.Sign("ada", until(time.Now())), nil
		} else if time.Until(end) > 2*time.Second {
			return provider.Sign("ada", until(end)), nil
		}
		return provider.Sign("ada", admins), nil
	}})
	s.must(err)
	var rows int
	for _, err := range c.Follow(t.Context(), "scans", client.Query{Limit: 3}) {
		if s.must(err); rows == 1 { // The stream is open, and its JWT runs out.
			time.Sleep(time.Until(end))
		}
		rows++
		s.admin.expect(200, "POST "+scans, row("york", rows))
	}
	if rows != 3 {
		t.Errorf("the follower got %d rows", rows)
	}
}

func TestAnOpenReadEndsWithItsJWT(t *testing.T) {
	provider := issuer.Start(time.Hour)
	t.Cleanup(provider.Close)
	s := start(t, provider.NodeEnv(t.TempDir(), rules)...)
	end := time.Now().Add(5 * time.Second)
	response, err := s.as(provider.Sign("ada", until(end))).Open(t.Context(), "GET", scans+"?follow=true", "")
	s.must(err)
	defer response.Body.Close()
	if rows, err := io.ReadAll(response.Body); string(rows) != row("leeds", 0) || !errors.Is(err, io.ErrUnexpectedEOF) || time.Now().Unix() < end.Unix() {
		t.Errorf("the read ends %v before its JWT with %q, %v", time.Until(end), rows, err)
	}
}

func TestNodesSignInToAnOutsideCatalog(t *testing.T) {
	provider := issuer.Start(time.Hour)
	t.Cleanup(provider.Close)
	// The catalog takes each token for one registration, as if it then ended early.
	var mu sync.Mutex
	spent := map[string]bool{}
	outside := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		token := strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
		switch claims := provider.Verify(token); {
		case claims["sub"] != "nodes" || claims["scope"] != "PRINCIPAL_ROLE:ALL" || spent[token]:
			w.WriteHeader(http.StatusUnauthorized)
		case strings.Contains(r.URL.Path, "/tables/"):
			w.WriteHeader(http.StatusNotFound)
		case strings.HasSuffix(r.URL.Path, "/register"):
			spent[token] = true
		default:
			_, _ = io.WriteString(w, "{}")
		}
	}))
	t.Cleanup(outside.Close)
	s := start(t, "TURNTABLE_EPOCH_LENGTH=1s", "TURNTABLE_PUBLISH_CATALOG="+outside.URL, "TURNTABLE_PUBLISH_CATALOG_CREDENTIAL=nodes:"+issuer.Secret,
		"TURNTABLE_PUBLISH_CATALOG_SCOPE=PRINCIPAL_ROLE:ALL", "TURNTABLE_PUBLISH_CATALOG_TOKEN_URL="+provider.URL+"/token")
	s.admin.expect(200, "PATCH /v1/tables/scans", `{"publish": {"every": "2s", "keep": "1h"}}`)
	cluster.Eventually(t, 4*patience, func() error {
		s.admin.expect(200, "POST "+scans, row("york", 1))
		mu.Lock()
		defer mu.Unlock()
		if len(spent) < 3 {
			return errors.New("the table has not been registered with three tokens")
		}
		return nil
	})
}
