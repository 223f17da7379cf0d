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

// stagingPrefix returns where the caller stages its files for a table. A leaked token is replaced by one of
// the same name while its keys may still work, so this goes by the token itself.
func (s *Server) stagingPrefix(ctx context.Context, id table.ID) string {
	return table.StagingPrefixOf(id, callerOf(ctx).ID)
}

// readableFiles returns what the keys of a token for only some tables open. A rename ends its right, but not its keys. So they leave out
// the published chain's hint and metadata files, whose names lead to later rows, but for the file of one number unless that is 0.
func readableFiles(id table.ID, published int) []string {
	folder := table.IcebergPrefix(id)
	files := []string{table.Prefix(id) + table.DataFolder + "/", folder + "*.avro", folder + "*" + dataSuffix, folder + "*-*" + metadataSuffix}
	if published != 0 {
		files = append(files, metadataKey(id, published))
	}
	return files
}

// keys returns, as an engine's settings, keys for the table that has this id and canonical name. The
// caller's token may read it. They are nil if the store makes no keys. published is for readableFiles.
func (s *Server) keys(r *http.Request, id table.ID, name string, published int) (map[string]string, error) {
	if s.cfg.Vendor == nil {
		return nil, nil
	}
	caller := callerOf(r.Context())
	// Any admin's keys can write DuckDB's delete files, and may outlive their token. Only its random name keeps such a file from the others.
	access := store.Access{Read: table.EnginePrefixes(id), Unlisted: true, Holder: caller.ID, Array: caller.Array, Until: caller.Expires}
	if caller.Authorize(auth.Read, auth.AllTables) != nil {
		access.Read = readableFiles(id, published)
	}
	if forWriter(r) && caller.Authorize(auth.Write, name) == nil {
		access.Write = []string{s.stagingPrefix(r.Context(), id)}
	}
	if forWriter(r) && caller.Authorize(auth.Admin, name) == nil {
		access.Stray = table.StrayDeletes(table.EnginePrefixes(id))
	}
	keys, err := s.cfg.Vendor.Keys(r.Context(), access)
	if errors.Is(err, store.ErrNoKeys) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	namespace, short := table.SplitName(name)
	// Relative to the base URI, since a node does not know by what name it is reached.
	renewal := "v1/namespaces/" + url.PathEscape(namespace) + "/tables/" + url.PathEscape(short) + credentialsPath
	if forWriter(r) {
		renewal += "?uuid=" + s.uuidOf(id).String() // No name leads to a staged table.
	} else if published != 0 {
		renewal += "?published=" + strconv.Itoa(published)
	}
	return map[string]string{
		"s3.access-key-id": keys.AccessKeyID, "s3.secret-access-key": keys.SecretAccessKey, "s3.session-token": keys.SessionToken,
		"s3.session-token-expires-at-ms":      strconv.FormatInt(keys.Expires.UnixMilli(), 10),
		"client.refresh-credentials-endpoint": renewal,
	}, nil
}

// vend adds keys to a load's answer, if the engine has asked for them.
// They spare an engine keys of its own, which would open more than its token does. That gain was not measured. Iceberg's protocol leaves
// it to the engine to ask, and one should unless it has its own keys (journal/r3-6-store-keys.md).
func (s *Server) vend(r *http.Request, id table.ID, name string, published int, result *loadResult) error {
	if !strings.Contains(strings.Join(r.Header.Values("X-Iceberg-Access-Delegation"), ","), "vended-credentials") {
		return nil
	}
	keys, err := s.keys(r, id, name, published)
	if keys == nil {
		return err
	}
	// DuckDB ignores the catalog's defaults. For the others these would override the user's own
	// name for the store, and ClickHouse would double the path.
	if fromDuckDB(r) {
		maps.Copy(keys, s.cfg.Bucket.settings())
	}
	maps.Copy(result.Config, keys) // ClickHouse looks only here
	// DuckDB picks its keys by these prefixes, among those of all the tables that it has loaded.
	result.Entries = []credential{{s.url(table.Prefix(id)), keys}}
	if forWriter(r) {
		result.Entries = append(result.Entries, credential{s.url(s.stagingPrefix(r.Context(), id)), keys})
	}
	return nil
}

// loadCredentials renews the keys of a query that is still running. Spark takes only a single entry here.
func (s *Server) loadCredentials(r *http.Request) (any, error) {
	name, err := tableName(r)
	if err != nil {
		return nil, err
	}
	var t table.Snapshot
	if uuid := r.URL.Query().Get("uuid"); uuid != "" && forWriter(r) {
		t, err = s.byUUID(r.Context(), uuid, name)
	} else {
		t, err = s.cfg.Catalog.Read(r.Context(), name, noTail)
	}
	if err != nil {
		return nil, err
	}
	published, _ := strconv.Atoi(r.URL.Query().Get("published"))
	if published != 0 {
		newest, err := s.findPublished(r.Context(), t.ID)
		if err != nil {
			return nil, err
		}
		published = min(published, newest.Number)
	}
	keys, err := s.keys(r, t.ID, name, published)
	if keys == nil && err == nil {
		err = refusal(http.StatusNotFound, "%v", store.ErrNoKeys)
	}
	return credentials{[]credential{{s.url(""), keys}}}, err
}
