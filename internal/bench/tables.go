package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/bench/load"
)

func (c *Config) tableName(table int) string { return fmt.Sprintf("%s_%03d", c.TablePrefix, table) }

type listedTable struct {
	Name    string
	Version uint64
}

// createTables also finds their versions. Each shard begins with its own share, and then makes only what the others have not made meanwhile.
func (r *run) createTables(ctx context.Context) error {
	r.bases = make([]uint64, len(r.record.Tables))
	var own []int
	others := map[string]int{}
	for t, name := range r.record.Tables {
		if t%r.Shape.Shards == r.Shape.Shard-1 {
			own = append(own, t)
		} else {
			others[name] = t
		}
	}
	if err := r.create(ctx, own); err != nil || len(others) == 0 {
		return err
	}
	var list struct{ Tables []listedTable }
	err := r.cluster.persist(ctx, chainTimeout, func(ctx context.Context, node int) error { return r.cluster.getJSON(ctx, node, "/v1/tables", &list) })
	if err != nil {
		return err
	}
	for _, listed := range list.Tables {
		if t, wanted := others[listed.Name]; wanted {
			r.bases[t] = listed.Version
			delete(others, listed.Name)
		}
	}
	return r.create(ctx, slices.Collect(maps.Values(others)))
}

func (r *run) create(ctx context.Context, tables []int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tablesAtOnce)
	for _, t := range tables {
		group.Go(func() error {
			return r.cluster.persist(ctx, attemptTimeout, func(ctx context.Context, node int) error {
				return r.cluster.call(ctx, node, http.MethodPut, "/v1/tables/"+r.record.Tables[t], load.Schema, func(response *http.Response) error {
					var made listedTable
					err := json.NewDecoder(response.Body).Decode(&made)
					r.bases[t] = made.Version
					return err
				})
			})
		})
	}
	return group.Wait()
}
