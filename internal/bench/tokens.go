package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// tokensAtOnce is the most that one request may make.
	tokensAtOnce = 1000
	// tokenRequests are under way at once, over all shards. Arrays land one at a time, but each then waits for the store.
	tokenRequests = 8
)

// depotTokens has a token for each of a shard's depots, which may only append to that depot's tables, as its producer.
// The secrets are in one array, since a million strings would slow every collection.
type depotTokens struct {
	maker   string // the name of the token that made them all
	adding  sync.Mutex
	secrets []byte
	spans   [][2]int32 // in secrets, by depot
}

func (t *depotTokens) add(depots []int32, secrets []string) {
	t.adding.Lock()
	defer t.adding.Unlock()
	for i, secret := range secrets {
		from := len(t.secrets)
		t.secrets = append(append(t.secrets, "Bearer "...), secret...)
		t.spans[depots[i]] = [2]int32{int32(from), int32(len(t.secrets))}
	}
}

// bearerOf returns the Authorization of a write.
func (r *run) bearerOf(write int32) []byte {
	if r.tokens == nil {
		return []byte(r.cluster.bearer)
	}
	span := r.tokens.spans[r.plan.Writes[write].Depot]
	return r.tokens.secrets[span[0]:span[1]]
}

// historyKey returns a write's key as the history shows it.
func (r *run) historyKey(write int32) string {
	if r.tokens != nil && r.plan.Writes[write].Sequence == 0 {
		return r.plan.Producer(write) + ":" + r.plan.Key(write)
	}
	return r.plan.Key(write)
}

type askedToken struct {
	Name     string   `json:"name"`
	Right    string   `json:"right"`
	Tables   []string `json:"tables,omitempty"`
	Producer string   `json:"producer,omitempty"`
}

// makeTokens makes a token that then makes the depots', so that one request can revoke them all.
func (r *run) makeTokens(ctx context.Context) error {
	began, tables := time.Now(), r.plan.TablesByDepot()
	r.tokens = &depotTokens{spans: make([][2]int32, len(tables))}
	names := &tokenNames{prefix: "depots-" + r.plan.Tag()}
	asked := []askedToken{{Right: "admin"}}
	secrets, err := r.cluster.makeTokens(ctx, names, asked)
	if err != nil {
		return err
	}
	r.tokens.maker = asked[0].Name
	maker := *r.cluster
	maker.bearer = "Bearer " + secrets[0]

	var depots []int32
	for depot, own := range tables {
		if own != nil {
			depots = append(depots, int32(depot))
		}
	}
	requests, making := errgroup.WithContext(ctx)
	requests.SetLimit(max(tokenRequests/r.Shape.Shards, 1))
	for batch := range slices.Chunk(depots, tokensAtOnce) {
		asked := make([]askedToken, len(batch))
		for i, depot := range batch {
			asked[i] = askedToken{Right: "append", Producer: r.plan.ProducerOf(depot)}
			for _, table := range tables[depot] {
				asked[i].Tables = append(asked[i].Tables, r.record.Tables[table])
			}
		}
		requests.Go(func() error {
			secrets, err := maker.makeTokens(making, names, asked)
			r.tokens.add(batch, secrets)
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return err
	}
	r.progressf("made %d depots' tokens in %.1f s", len(depots), time.Since(began).Seconds())
	return nil
}

// tokenNames gives out names that sort in the order in which they were given out.
type tokenNames struct {
	prefix string
	given  atomic.Int64
}

// makeTokens names the tokens anew for each attempt, since one whose answer was lost may have taken its names.
func (c *cluster) makeTokens(ctx context.Context, names *tokenNames, asked []askedToken) (secrets []string, _ error) {
	var made []struct{ Token string }
	err := c.persist(ctx, attemptTimeout, func(ctx context.Context, node int) error {
		first := int(names.given.Add(int64(len(asked)))) - len(asked)
		for i := range asked {
			asked[i].Name = fmt.Sprintf("%s-%07d", names.prefix, first+i)
		}
		body, _ := json.Marshal(asked) // only strings
		return c.call(ctx, node, http.MethodPost, "/v1/tokens", string(body), func(response *http.Response) error {
			return json.NewDecoder(response.Body).Decode(&made)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("making the depots' tokens: %w", err)
	} else if len(made) != len(asked) {
		return nil, fmt.Errorf("asked for %d tokens, and got %d", len(asked), len(made))
	}
	for _, token := range made {
		secrets = append(secrets, token.Token)
	}
	return secrets, nil
}

// revokeTokens leaves the cluster with the tokens that it had.
func (r *run) revokeTokens(ctx context.Context) {
	if r.tokens == nil || r.tokens.maker == "" || r.Disposable {
		return
	}
	err := r.cluster.persist(ctx, time.Minute, func(ctx context.Context, node int) error {
		return r.cluster.call(ctx, node, http.MethodDelete, "/v1/tokens/"+r.tokens.maker+"?made=revoke", "", discard)
	})
	if err != nil && ctx.Err() == nil {
		r.progressf("the depots' tokens may be left. `turntable token revoke %s --made revoke` ends them: %v", r.tokens.maker, err)
	}
}
