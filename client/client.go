// Package client talks to a Turntable cluster.
//
// Every write is given a name before its first attempt, and every attempt carries that name. So
// the client can send a write again, to any node, whenever it is unsure, and the rows
// still land once. It spreads requests over the nodes, leaves a failed one alone for a
// while, and honours Retry-After.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Config says where a cluster is. Only URLs and a token are needed.
type Config struct {
	// URLs are nodes, or a load balancer in front of them, such as http://127.0.0.1:7400.
	URLs  []string
	Token string
	// TokenSource, if set, takes the place of Token, for one that is renewed. It is called for each attempt, from any goroutine,
	// so it should keep its token until shortly before that expires.
	TokenSource func(context.Context) (string, error)
	// HTTPClient is for TLS settings and proxies. Leave its Timeout zero: it would end long reads.
	// Give its TLS settings a NewSessionCache, as the default has.
	HTTPClient *http.Client
	// TryTimeout is how long one node gets to answer before the next is tried. A large body,
	// and a read that has begun, get longer while the node answers /healthz. The default is 10 s.
	// A node that answers nothing at all is left after about a second, if another is ready.
	TryTimeout time.Duration
	// RetryFor is how long a call keeps trying. The default is 1 minute, and the most is MaxRetryFor.
	RetryFor time.Duration
}

// MaxRetryFor keeps every attempt well inside the 15 minutes for which a cluster remembers a key.
const MaxRetryFor = 10 * time.Minute

// Client is safe for concurrent use.
type Client struct {
	config Config

	mu    sync.Mutex
	nodes []*node
	next  int
	// silentSince is when the last question began that a node left unanswered. See quicker.go.
	silentSince time.Time
	// See start.go.
	epoch, told uint64 // the highest, and the last answer's
	heard       time.Time
	generations map[string]string // by table
}

// New checks the configuration. It sends nothing.
func New(c Config) (*Client, error) {
	if len(c.URLs) == 0 {
		return nil, errors.New("a client needs the URL of at least one node")
	}
	if !printable(c.Token) {
		return nil, errors.New("the token must be printable ASCII: does it end in a newline?")
	}
	if c.RetryFor > MaxRetryFor {
		return nil, fmt.Errorf("RetryFor may be at most %v, or a late try could double a write", MaxRetryFor)
	}
	c.TryTimeout = cmp.Or(c.TryTimeout, 10*time.Second)
	c.RetryFor = cmp.Or(c.RetryFor, time.Minute)
	if c.HTTPClient == nil {
		c.HTTPClient = &http.Client{Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 64, IdleConnTimeout: 90 * time.Second,
			TLSClientConfig: &tls.Config{ClientSessionCache: NewSessionCache()}, ForceAttemptHTTP2: true,
		}}
	}
	// After a 301 or 302 net/http would send a GET, whose answer could pass for that to a change.
	direct := *c.HTTPClient
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	c.HTTPClient = &direct
	client := &Client{config: c, next: rand.IntN(len(c.URLs)), generations: map[string]string{}}
	for _, raw := range c.URLs {
		if u, err := url.Parse(raw); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("%q is not a URL like http://127.0.0.1:7400", raw)
		}
		client.nodes = append(client.nodes, &node{url: strings.TrimRight(raw, "/")})
	}
	return client, nil
}

// Close drops idle connections.
func (c *Client) Close() { c.config.HTTPClient.CloseIdleConnections() }

// Error is a node's refusal.
type Error struct {
	Status int    `json:"status"`
	Code   string `json:"code"` // such as table_not_found or key_reused; see docs/reference/api.md
	Detail string `json:"detail"`
	// Outcome is "not_written" if this attempt at a write will never land.
	Outcome string `json:"outcome"`
}

func (e *Error) Error() string { return e.Detail }

// Code returns the code of the refusal in err, or nothing if there is none.
func Code(err error) string {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal.Code
	}
	return ""
}

// Column is one column of a table. Type is spelt as in Iceberg: "long", "decimal(9,2)", "struct<zip:string>", "list<long>", "map<string,double>".
type Column struct {
	Name     string `json:"name"`
	Type     string `json:"type"`
	Required bool   `json:"required"`
	// Unit lets writes give dates and times as numbers since 1970: "days", "s", "ms", "us" or "ns".
	Unit string `json:"unit,omitempty"`
}

// Table describes a table at its newest version.
type Table struct {
	Name    string   `json:"name"`
	Columns []Column `json:"columns"`
	Version uint64   `json:"version"`
	Rows    int64    `json:"rows"`
	// RowsAtMost says that Rows also counts some superseded rows of a keyed table.
	RowsAtMost bool `json:"rows_at_most,omitempty"`
	// Key and NewestBy are those of CreateKeyed.
	Key      []string `json:"key,omitempty"`
	NewestBy string   `json:"newest_by,omitempty"`
	// Generation changes when the table is replaced or renamed, or a column is renamed, widened, dropped or made the rescue column.
	// It also changes with the retention rule, but that matters only to SetRetention.
	// CreateTable and Tables may leave it empty.
	Generation string      `json:"generation,omitempty"`
	Retention  *Retention  `json:"retention,omitempty"`
	Publish    *Publishing `json:"publish,omitempty"`
	SortBy     []string    `json:"sort_by,omitempty"` // see SetSortOrder
	// UnsortedRows is the most rows that are in no sorted file. Only Client.Table sets it, and only with SortBy.
	UnsortedRows *int64 `json:"unsorted_rows,omitempty"`
	// ExpiryHeld says that no rows expire until SetRetention is called again, because the clocks have jumped. Only Client.Table sets it.
	ExpiryHeld bool   `json:"expiry_held,omitempty"`
	Rescue     string `json:"rescue,omitempty"` // see SetRescue
	// EarlierNames leads from each name that writes may still use to the column's present one.
	EarlierNames map[string]string `json:"earlier_names,omitempty"`
	// Inferred lists the columns that CreateInferred made. Only Columns fills it in.
	Inferred []string `json:"inferred,omitempty"`
}

// TablesAfter describes up to limit of those tables, in order of name, beginning with the first whose name sorts after a text.
// next is the after of the next page, or empty if this is the last.
func (c *Client) TablesAfter(ctx context.Context, after string, limit int) (page []Table, next string, _ error) {
	query := url.Values{"after": {after}, "limit": {strconv.Itoa(limit)}}
	list, err := call[struct {
		Tables []Table
		Next   string
	}](ctx, c, http.MethodGet, "/v1/tables?"+query.Encode(), nil)
	return list.Tables, list.Next, err
}

// Cluster lists the live nodes.
type Cluster struct {
	View   uint64 `json:"view"`
	Format uint32 `json:"format"` // the version of the stored forms and messages in use
	Groups int    `json:"groups"` // how many turns the tables are divided among
	Nodes  []Node `json:"nodes"`
}

// Node is one member of a cluster.
type Node struct {
	Name         string `json:"name"`
	Incarnation  uint64 `json:"incarnation"`
	URL          string `json:"url"`
	Zone         string `json:"zone,omitempty"`
	Memory       int64  `json:"memory,omitempty"` // in bytes
	NewestFormat uint32 `json:"newest_format"`    // the highest that its release has
}

// WithProvenance returns columns followed by the two in which the nodes note who wrote each row, and when.
func WithProvenance(columns []Column) []Column {
	return append(columns[:len(columns):len(columns)], Column{Name: "_turntable_writer", Type: "string"}, Column{Name: "_turntable_arrived", Type: "timestamptz"})
}

// CreateTable succeeds also if the table is there already with these columns.
func (c *Client) CreateTable(ctx context.Context, name string, columns []Column) (Table, error) {
	return callOnName[Table](ctx, c, http.MethodPut, tablePath(name), map[string]any{"columns": columns})
}

// CreateKeyed is CreateTable for one that shows a single row for each key: that with the greatest newestBy, and among equals,
// or if that is empty, the last to land. Both name required columns. A row with "_turntable_deleted": true removes its key.
func (c *Client) CreateKeyed(ctx context.Context, name string, columns []Column, key []string, newestBy string) (Table, error) {
	return callOnName[Table](ctx, c, http.MethodPut, tablePath(name), map[string]any{"columns": columns, "key": key, "newest_by": newestBy})
}

// AddColumn adds an optional column. It succeeds also if the column is there already with this type.
func (c *Client) AddColumn(ctx context.Context, table, name, columnType string) (Table, error) {
	return c.AddColumnLike(ctx, table, Column{Name: name, Type: columnType})
}

// AddColumnLike is AddColumn for a column that may have a Unit.
func (c *Client) AddColumnLike(ctx context.Context, table string, column Column) (Table, error) {
	return c.alterAsItIs(ctx, table, http.MethodPost, "/columns", column)
}

// Table describes one table.
func (c *Client) Table(ctx context.Context, name string) (Table, error) {
	return call[Table](ctx, c, http.MethodGet, tablePath(name), nil)
}

// Tables describes the tables that the token may read.
func (c *Client) Tables(ctx context.Context) ([]Table, error) {
	list, err := call[struct{ Tables []Table }](ctx, c, http.MethodGet, "/v1/tables", nil)
	return list.Tables, err
}

// Cluster lists the live nodes.
func (c *Client) Cluster(ctx context.Context) (Cluster, error) {
	return call[Cluster](ctx, c, http.MethodGet, "/v1/cluster", nil)
}

// FinishUpgrade raises the cluster's format to the newest that its nodes have. It can't be undone.
func (c *Client) FinishUpgrade(ctx context.Context) (Cluster, error) {
	return call[Cluster](ctx, c, http.MethodPost, "/v1/cluster/finish-upgrade", nil)
}

// RaiseGroups divides the tables among more groups. Only a restore can undo it.
func (c *Client) RaiseGroups(ctx context.Context, groups int) (Cluster, error) {
	return call[Cluster](ctx, c, http.MethodPut, "/v1/cluster/groups", map[string]int{"groups": groups})
}

func tablePath(name string) string { return "/v1/tables/" + url.PathEscape(name) }

// call sends JSON, unless in is nil, and returns the JSON answer.
func call[Out any](ctx context.Context, c *Client, method, path string, in any) (out Out, err error) {
	err = c.doJSON(ctx, &request{method: method, path: path, header: http.Header{}, into: &out}, in)
	return out, err
}

// doJSON is do with in as the body, unless that is nil.
func (c *Client) doJSON(ctx context.Context, r *request, in any) (err error) {
	if in != nil {
		if r.body, err = json.Marshal(in); err != nil {
			return err
		}
		r.header.Set("Content-Type", "application/json")
	}
	return c.do(ctx, r)
}

// maxAnswer bounds an answer that is not a stream.
const maxAnswer = 256 << 20

func decodeAnswer(response *http.Response, into any) error {
	if t, ok := into.(*Table); ok {
		t.Generation = response.Header.Get(generationHeader)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxAnswer))
	if err != nil || response.StatusCode == http.StatusNoContent {
		return err
	}
	return json.Unmarshal(body, into)
}
