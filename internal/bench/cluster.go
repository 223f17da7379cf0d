package bench

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/cluster/trust"
)

// Node is one node that takes load.
type Node struct{ Name, URL, Kafka string }

// cluster makes every request but the writes.
type cluster struct {
	urls   []*url.URL
	bearer string
	tls    *tls.Config
	http   *http.Client
	// patience is for how long persist goes on trying.
	patience time.Duration
}

func newCluster(nodes []Node, token, caFile string) (*cluster, error) {
	config, err := trust.Files{Authority: caFile}.Dialing()
	if err != nil {
		return nil, err
	}
	c := &cluster{patience: time.Minute, bearer: "Bearer " + token, tls: config, http: &http.Client{Transport: &http.Transport{
		TLSClientConfig:     config,
		MaxIdleConnsPerHost: maxProbes, IdleConnTimeout: 90 * time.Second, DisableCompression: true, ReadBufferSize: 64 << 10,
		// A machine that is gone sends no refusal, and would hold each attempt for all of its limit.
		DialContext: (&net.Dialer{Timeout: 3 * time.Second}).DialContext,
	}}}
	for _, n := range nodes {
		u, err := url.Parse(strings.TrimSuffix(n.URL, "/"))
		if err != nil || u.Host == "" {
			return nil, fmt.Errorf("%q is not a node's URL, such as http://127.0.0.1:7400", n.URL)
		}
		c.urls = append(c.urls, u)
	}
	return c, nil
}

// statusError is an answer other than success.
type statusError struct {
	status int
	text   string
}

func (e *statusError) Error() string { return e.text }

// passing reports whether the API allows err in answer to a correct request.
func passing(err error) bool {
	s, ok := errors.AsType[*statusError](err)
	return !ok || s.status == http.StatusTooManyRequests || s.status == http.StatusServiceUnavailable
}

// call makes one request, and hands a successful answer to use.
func (c *cluster) call(ctx context.Context, node int, method, path, body string, use func(*http.Response) error) error {
	return c.callWith(ctx, node, method, path, body, nil, use)
}

func (c *cluster) callWith(ctx context.Context, node int, method, path, body string, header http.Header, use func(*http.Response) error) error {
	request, err := http.NewRequestWithContext(ctx, method, c.urls[node].String()+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Authorization", c.bearer)
	if body != "" && header["Content-Type"] == nil {
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode >= http.StatusMultipleChoices {
		detail, _ := io.ReadAll(io.LimitReader(response.Body, 1024))
		return &statusError{response.StatusCode, fmt.Sprintf("%s %s: %s %s", method, request.URL, response.Status, detail)}
	}
	return use(response)
}

func (c *cluster) get(ctx context.Context, node int, path string, use func(*http.Response) error) error {
	return c.call(ctx, node, http.MethodGet, path, "", use)
}

func (c *cluster) getJSON(ctx context.Context, node int, path string, value any) error {
	return c.get(ctx, node, path, func(r *http.Response) error { return json.NewDecoder(r.Body).Decode(value) })
}

func discard(r *http.Response) error {
	_, err := io.Copy(io.Discard, r.Body)
	return err
}

// persist tries one node after another until attempt succeeds within limit, for its patience at least.
func (c *cluster) persist(ctx context.Context, limit time.Duration, attempt func(ctx context.Context, node int) error) error {
	const leastAttempts = 5
	began, first := time.Now(), rand.IntN(len(c.urls))
	for attempts := 0; ; attempts++ {
		limited, cancel := context.WithTimeout(ctx, limit)
		err := attempt(limited, (first+attempts)%len(c.urls))
		cancel()
		if err == nil || ctx.Err() != nil || !passing(err) || attempts >= leastAttempts && time.Since(began) > c.patience {
			return err
		}
		time.Sleep(min(time.Duration(attempts)*retryGap, time.Second))
	}
}

func (c *cluster) version(ctx context.Context, node int, table string) (uint64, error) {
	var t struct{ Version uint64 }
	err := c.getJSON(ctx, node, "/v1/tables/"+table, &t)
	return t.Version, err
}

// chain returns a table's history above a version.
func (c *cluster) chain(ctx context.Context, node int, table string, after uint64, more string) (chain []history.Version, err error) {
	err = c.get(ctx, node, fmt.Sprintf("/v1/tables/%s/versions?after=%d%s", table, after, more), func(r *http.Response) error {
		for decoder := json.NewDecoder(r.Body); ; {
			var v history.Version
			if err := decoder.Decode(&v); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
			chain = append(chain, v)
		}
	})
	return chain, err
}
