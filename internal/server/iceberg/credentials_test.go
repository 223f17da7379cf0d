package iceberg

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// spellingVendor makes keys that spell out what they may do.
type spellingVendor struct{ err error }

func (v spellingVendor) Keys(_ context.Context, access store.Access) (aws.Credentials, error) {
	return aws.Credentials{SessionToken: fmt.Sprint(access)}, v.err
}

func askForKeys(ctx context.Context, s *Server, path string, has auth.Right) *httptest.ResponseRecorder {
	ctx = WithCaller(ctx, Caller{Sender: rows.Sender{Name: "ann"}, ID: "ann-1", Authorize: func(needed auth.Right, _ string) error {
		if needed > has {
			return auth.ErrForbidden
		}
		return nil
	}})
	r, response := httptest.NewRequestWithContext(ctx, http.MethodGet, path, nil), httptest.NewRecorder()
	r.Header.Set("X-Iceberg-Access-Delegation", "remote-signing, vended-credentials")
	s.ServeHTTP(response, r)
	return response
}

func TestKeysWriteOnlyForAWriterThatMay(t *testing.T) {
	w := newPublishing(t, 1)
	w.publish()
	node := w.node()
	node.cfg.Vendor = spellingVendor{}
	for _, base := range Bases {
		for _, right := range []auth.Right{auth.Read, auth.Write, auth.Admin} {
			want := store.Access{Read: table.EnginePrefixes(scans), Unlisted: true, Holder: "ann-1"}
			if base == writersBase && right >= auth.Write {
				want.Write = []string{table.StagingPrefixOf(scans, "ann-1")}
			}
			if base == writersBase && right == auth.Admin {
				want.Stray = table.StrayDeletes(want.Read)
			}
			// The load, and then the renewal to which it points.
			path := "v1/namespaces/default/tables/scans"
			for range 2 {
				var got credentials
				answer := askForKeys(t.Context(), node, base+"/"+path, right)
				if err := json.Unmarshal(answer.Body.Bytes(), &got); err != nil || len(got.Entries) == 0 {
					t.Fatalf("%s/%s: %s", base, path, answer.Body)
				}
				for _, e := range got.Entries {
					if keys := e.Config["s3.session-token"]; keys != fmt.Sprint(want) {
						t.Errorf("%s/%s gives a token that may %s the keys %s", base, path, right, keys)
					}
				}
				path = got.Entries[0].Config["client.refresh-credentials-endpoint"]
			}
		}
	}
	if unasked := request(t.Context(), node, http.MethodGet, tablePath).Body.String(); strings.Contains(unasked, "s3.") {
		t.Errorf("a load that asked for no keys got %s", unasked)
	}
}

func TestNoEngineMayOverwriteOurParquetFiles(t *testing.T) {
	policy := store.Access{Stray: table.StrayDeletes(table.EnginePrefixes(scans))}.Policy("b", "")
	stem := table.NewIcebergKey(scans, 1, 1)
	for _, key := range []string{table.NewDeleteFileKey(scans, 1, "digest"), stem + dataSuffix, table.NewObjectKey(scans, table.DataFolder, 1, "parquet")} {
		if policy.Allows(store.ActionPut, "b", key) {
			t.Error(key)
		}
	}
}

func TestALoadFromAStoreThatGivesNoKeys(t *testing.T) {
	node := newWorld().node()
	for err, status := range map[error]int{store.ErrNoKeys: http.StatusOK, context.DeadlineExceeded: http.StatusServiceUnavailable} {
		node.cfg.Vendor = spellingVendor{err}
		got := askForKeys(t.Context(), node, tablePath, auth.Read)
		if body := got.Body.String(); got.Code != status || strings.Contains(body, "storage-credentials") || strings.Contains(body, "s3.") {
			t.Errorf("after %v: %d %s", err, got.Code, body)
		}
	}
}

func TestALimitedTokensKeysOpenNoLaterPublication(t *testing.T) {
	w := newPublishing(t, 1)
	w.publish()
	node := w.node()
	node.cfg.Vendor = spellingVendor{}
	limited := limitedTo(t.Context(), func(name string) bool { return name == "scans" })
	answer := request(limited, node, http.MethodGet, fmt.Sprint(tablePath, credentialsPath, "?published=", firstHint+1))
	if !strings.Contains(answer.Body.String(), fmt.Sprint(readableFiles(scans, firstHint))) {
		t.Errorf("it got %s", answer.Body)
	}
	policy := store.Access{Read: readableFiles(scans, firstHint)}.Policy("b", "")
	for key, want := range map[string]bool{metadataKey(scans, firstHint): true, metadataKey(scans, firstHint+1): false, metadataFolder(scans) + hintFile: false} {
		if policy.Allows(store.ActionGet, "b", key) != want {
			t.Errorf("the keys open %s: %v", key, !want)
		}
	}
}

func TestAListFailsIfTheTokenCannotBeChecked(t *testing.T) {
	ctx := WithCaller(t.Context(), Caller{Authorize: func(auth.Right, string) error { return table.ErrUnavailable }})
	for _, path := range []string{"/iceberg/v1/namespaces", "/iceberg/v1/namespaces/default/tables"} {
		if answer := request(ctx, newWorld().node(), http.MethodGet, path); answer.Code != http.StatusServiceUnavailable {
			t.Errorf("%s got %d %s", path, answer.Code, answer.Body)
		}
	}
}
