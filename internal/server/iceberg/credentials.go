package iceberg

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Vendor makes short-lived store keys, or returns store.ErrNoKeys.
type Vendor interface {
	Keys(ctx context.Context, access store.Access) (aws.Credentials, error)
}

const credentialsPath = "/credentials"

// credentials is the specification's LoadCredentialsResponse, and a part of a load's answer.
type credentials struct {
	Entries []credential `json:"storage-credentials,omitempty"` // an empty entry would break DuckDB
}

type credential struct {
	Prefix string            `json:"prefix"`
	Config map[string]string `json:"config"`
}

// keys returns, as an engine's settings, keys for the table that has this id and canonical name. The
// caller's token may read it. They are nil if the store makes no keys.
func (s *Server) keys(r *http.Request, id table.ID, name string) (map[string]string, error) {
	if s.cfg.Vendor == nil {
		return nil, nil
	}
	access, caller := store.Access{Read: table.EnginePrefixes(id)}, callerOf(r.Context())
	if forWriter(r) && caller.Authorize(auth.Write, name) == nil {
		access.Write = []string{table.StagingPrefixOf(id, caller.Name)}
	}
	if forWriter(r) && caller.Authorize(auth.Admin, name) == nil {
		access.Stray = table.StrayDeletes(access.Read)
	}
	keys, err := s.cfg.Vendor.Keys(r.Context(), access)
	if errors.Is(err, store.ErrNoKeys) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	namespace, short := table.SplitName(name)
	settings := map[string]string{
		"s3.access-key-id": keys.AccessKeyID, "s3.secret-access-key": keys.SecretAccessKey, "s3.session-token": keys.SessionToken,
		"s3.session-token-expires-at-ms": strconv.FormatInt(keys.Expires.UnixMilli(), 10),
		// Relative to the base URI, since a node does not know by what name it is reached.
		"client.refresh-credentials-endpoint": "v1/namespaces/" + url.PathEscape(namespace) + "/tables/" + url.PathEscape(short) + credentialsPath,
	}
	// DuckDB ignores the catalog's defaults. For the others these would override the user's own
	// name for the store, and ClickHouse would double the path.
	if fromDuckDB(r) {
		maps.Copy(settings, s.cfg.Bucket.settings())
	}
	return settings, nil
}

// vend adds keys to a load's answer, if the engine has asked for them.
func (s *Server) vend(r *http.Request, id table.ID, name string, result *loadResult) error {
	if !strings.Contains(strings.Join(r.Header.Values("X-Iceberg-Access-Delegation"), ","), "vended-credentials") {
		return nil
	}
	keys, err := s.keys(r, id, name)
	if keys == nil {
		return err
	}
	maps.Copy(result.Config, keys) // ClickHouse looks only here
	result.credentials = s.byPrefix(r, id, keys)
	return nil
}

// byPrefix lists keys under the prefixes by which DuckDB picks them, among those of all the tables that it has loaded.
func (s *Server) byPrefix(r *http.Request, id table.ID, keys map[string]string) credentials {
	entries := []credential{{s.url(table.Prefix(id)), keys}}
	if forWriter(r) {
		entries = append(entries, credential{s.stagingFor(r, id), keys})
	}
	return credentials{entries}
}

// loadCredentials renews the keys of a query that is still running. Spark takes only a single entry here.
func (s *Server) loadCredentials(r *http.Request) (any, error) {
	name, err := tableName(r)
	if err != nil {
		return nil, err
	}
	t, err := s.cfg.Catalog.Read(r.Context(), name, noTail)
	if err != nil {
		return nil, err
	}
	keys, err := s.keys(r, t.ID, name)
	if keys == nil && err == nil {
		err = refusal(http.StatusNotFound, "%v", store.ErrNoKeys)
	}
	if fromDuckDB(r) {
		return s.byPrefix(r, t.ID, keys), err // It takes only the prefixes that it had.
	}
	return credentials{[]credential{{s.url(""), keys}}}, err
}
