// Package outside keeps the pointers of published tables in another Iceberg REST catalog.
package outside

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// timeout is short, since other tables wait to be published meanwhile.
	timeout = 15 * time.Second
	// maxAnswer has room for the metadata of the longest history.
	maxAnswer, maxRefusal = 128 << 20, 1 << 10
	// statusTokenExpired is in Iceberg's specification.
	statusTokenExpired = 419
)

// Catalog is safe for concurrent use.
type Catalog struct {
	base, query, token string
	client             http.Client
	credentials        *clientcredentials.Config // optional
	granted            atomic.Pointer[oauth2.Token]
}

// New takes a catalog's base URI, whose query may name a warehouse, and a bearer token or "".
func New(address, token string) (*Catalog, error) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" || u.User != nil || !slices.Contains([]string{"http", "https"}, u.Scheme) {
		return nil, errors.New("it must be a URL without a user, such as https://catalog.example/api?warehouse=NAME")
	}
	c := &Catalog{base: u.Scheme + "://" + u.Host + strings.TrimSuffix(u.EscapedPath(), "/") + "/v1/", query: u.RawQuery, token: token}
	c.client = http.Client{Timeout: timeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return c, nil
}

// SignIn has the catalog's requests carry a token that is got with OAuth2's client credentials, and renewed before it expires.
// credential is ID:SECRET. Without a tokenURL the catalog itself is asked, as Iceberg's clients do. It must come before any request.
func (c *Catalog) SignIn(credential, scope, tokenURL string) error {
	id, secret, _ := strings.Cut(credential, ":")
	if id == "" || secret == "" {
		return errors.New("--publish-catalog-credential must be ID:SECRET")
	}
	c.credentials = &clientcredentials.Config{ClientID: id, ClientSecret: secret, Scopes: strings.Fields(scope), TokenURL: cmp.Or(tokenURL, c.base+"oauth/tokens")}
	if err := auth.CheckSignInURL(c.credentials.TokenURL); err != nil {
		return fmt.Errorf("--publish-catalog-token-url: %w", err)
	}
	return nil
}

// bearer returns the token to send, or "".
func (c *Catalog) bearer(ctx context.Context) (string, error) {
	if c.credentials == nil {
		return c.token, nil
	}
	granted := c.granted.Load()
	if !granted.Valid() {
		var err error
		if granted, err = c.credentials.Token(context.WithValue(ctx, oauth2.HTTPClient, &c.client)); err != nil {
			return "", fmt.Errorf("signing in to the outside catalog: %w", err)
		}
		c.granted.Store(granted)
	}
	return granted.AccessToken, nil
}

// refusal is an answer other than 2xx.
type refusal struct {
	status int
	text   string
}

func (r refusal) Error() string {
	return fmt.Sprintf("the outside catalog answers %d: %s", r.status, r.text)
}

func is(err error, statuses ...int) bool {
	r, _ := errors.AsType[refusal](err)
	return slices.Contains(statuses, r.status)
}

func (c *Catalog) call(ctx context.Context, method, path string, request map[string]any, answer any) error {
	var body []byte
	if request != nil {
		body, _ = json.Marshal(request) // only strings and booleans
	}
	r, err := http.NewRequestWithContext(ctx, method, c.base+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	token, err := c.bearer(ctx)
	if err != nil {
		return err
	}
	if r.Header.Set("Content-Type", "application/json"); token != "" {
		r.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.client.Do(r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusUnauthorized || response.StatusCode == statusTokenExpired {
		c.granted.Store(nil) // It has ended early, or gave no time. The publisher tries again.
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusal))
		return refusal{response.StatusCode, string(text)}
	}
	if answer == nil {
		return nil
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxAnswer)).Decode(answer)
}

// entry is what the catalog has under a name.
type entry struct {
	namespaces, namespace, name string // the first is a path
	Location                    string `json:"metadata-location"`
	exists                      bool
}

func (e *entry) in(rest string) string {
	return e.namespaces + "/" + url.PathEscape(e.namespace) + rest
}
func (e *entry) path() string { return e.in("/tables/" + url.PathEscape(e.name)) }

func (c *Catalog) find(ctx context.Context, name, ours string) (e entry, _ error) {
	var config struct{ Defaults, Overrides struct{ Prefix string } }
	if err := c.call(ctx, http.MethodGet, "config?"+c.query, nil, &config); err != nil {
		return e, err
	}
	e.namespaces = strings.TrimPrefix(cmp.Or(config.Overrides.Prefix, config.Defaults.Prefix)+"/namespaces", "/")
	e.namespace, e.name = table.SplitName(name)
	err := c.call(ctx, http.MethodGet, e.path()+"?snapshots=refs", nil, &e)
	// A catalog that has been away may point at a file which is gone. It then can't load the table, and only its error names the file.
	if r, ok := errors.AsType[refusal](err); ok && strings.Contains(r.text, ours) {
		e.Location, err = ours, nil
	}
	if e.exists = err == nil; is(err, http.StatusNotFound) {
		return e, nil
	}
	return e, err
}

// Register points a table's canonical name at a metadata file. It replaces only a table whose metadata is under the URL ours.
func (c *Catalog) Register(ctx context.Context, name, metadata, ours string) error {
	e, err := c.find(ctx, name, ours)
	if err != nil || e.Location == metadata {
		return err
	}
	request := map[string]any{"name": e.name, "metadata-location": metadata}
	register := func() error { return c.call(ctx, http.MethodPost, e.in("/register"), request, nil) }
	if !e.exists {
		// The namespace may be there already, with or without the right to make it. The next call tells.
		_ = c.call(ctx, http.MethodPost, e.namespaces, map[string]any{"namespace": []string{e.namespace}}, nil)
		return register()
	}
	if !strings.HasPrefix(e.Location, ours) {
		return fmt.Errorf("the outside catalog has another table called %s, which is left as it is", name)
	}
	request["overwrite"] = true
	if err := register(); !is(err, http.StatusConflict, http.StatusNotAcceptable, http.StatusNotImplemented) {
		return err
	}
	// This catalog can't overwrite, so it lacks the table for a moment.
	if err := c.drop(ctx, &e); err != nil {
		return err
	}
	delete(request, "overwrite")
	return register()
}

// Unregister removes a name, if its metadata is under the URL ours.
func (c *Catalog) Unregister(ctx context.Context, name, ours string) error {
	e, err := c.find(ctx, name, ours)
	if err != nil || !strings.HasPrefix(e.Location, ours) {
		return err
	}
	return c.drop(ctx, &e)
}

func (c *Catalog) drop(ctx context.Context, e *entry) error {
	return c.call(ctx, http.MethodDelete, e.path()+"?purgeRequested=false", nil, nil)
}
