package coordinator

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/kafka/group"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// The lags of so many groups are counted at once, and those of all within describeWait.
const describedAtOnce, describeWait = 8, time.Minute

// Directory shows all groups. It reads their logs, so it works on any node and needs no coordinator.
type Directory struct {
	Logs   *Logs
	Access *Access
	// Lag returns how many rows each partition of a table has from a position on, and the offset that the next record will get.
	Lag func(ctx context.Context, table string, positions map[int32]int64) (rows map[int32]int64, end int64, _ error)

	reads limit.Fresh[struct{}, []Named]
}

// Named is a group as it is stored. It must not be changed.
type Named struct {
	Name string
	*group.Group
}

// List returns the groups that belong to a token, in the order of their names.
func (d *Directory) List(ctx context.Context, token string) (own []Named, _ error) {
	came := time.Now()
	// A token that is confined to some rows is refused, where one that may only append is shown no groups.
	if err := d.Access.Auth.Authorize(token, auth.Any, ""); err != nil {
		return nil, err
	}
	all, err := d.all(ctx)
	if err != nil {
		return nil, err
	}
	for _, g := range all {
		if err := d.Access.check(ctx, token, g.Topics(), g.Offsets, came); err == nil {
			own = append(own, g)
		} else if !errors.Is(err, auth.ErrForbidden) {
			return nil, err
		}
	}
	return own, nil
}

// all returns a list that is shared.
func (d *Directory) all(ctx context.Context) ([]Named, error) {
	return d.reads.Get(ctx, struct{}{}, func() ([]Named, error) { return d.readAll(context.WithoutCancel(ctx)) })
}

func (d *Directory) readAll(ctx context.Context) ([]Named, error) {
	var reading errgroup.Group
	var found [shards][]Named
	for shard := range found {
		reading.Go(func() error {
			groups, _, err := d.Logs.read(ctx, shard)
			for name, g := range groups {
				found[shard] = append(found[shard], Named{name, g})
			}
			return err
		})
	}
	err := reading.Wait()
	return slices.SortedFunc(slices.Values(slices.Concat(found[:]...)), func(a, b Named) int { return cmp.Compare(a.Name, b.Name) }), err
}

// Description is what GET /v1/consumers shows of a group.
type Description struct {
	Name       string      `json:"name"`
	State      group.State `json:"state"`
	Generation int32       `json:"generation"`
	Members    []Member    `json:"members"`
	Positions  []Position  `json:"positions"`
	LagRows    int64       `json:"lag_rows"`
}

// Member is one consumer.
type Member struct {
	ID         string             `json:"id"`
	Instance   *string            `json:"instance_id,omitempty"`
	ClientID   string             `json:"client_id"`
	Host       string             `json:"host"`
	Partitions map[string][]int32 `json:"partitions"`
}

// Position is a committed offset. It has no table and no lag if its topic no longer leads to a table.
type Position struct {
	Topic     string `json:"topic"`
	Table     string `json:"table,omitempty"`
	Partition int32  `json:"partition"`
	Offset    int64  `json:"offset"`
	LagRows   *int64 `json:"lag_rows,omitempty"`
}

// Describe returns the first of a token's groups whose names sort after a text, and whether there are more. A negative number means all.
func (d *Directory) Describe(ctx context.Context, token, after string, most int) (page []Description, more bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, describeWait)
	defer cancel()
	if err := d.Access.refresh(ctx, time.Now()); err != nil { // A lag in a topic's former table may be 0.
		return nil, false, err
	}
	groups, err := d.List(ctx, token)
	if err != nil {
		return nil, false, err
	}
	groups = slices.DeleteFunc(groups, func(g Named) bool { return g.Name <= after })
	if more = most >= 0 && len(groups) > most; more {
		groups = groups[:most]
	}
	page = make([]Description, len(groups))
	describing, ctx := errgroup.WithContext(ctx)
	describing.SetLimit(describedAtOnce)
	for i, g := range groups {
		describing.Go(func() (err error) {
			page[i], err = d.describe(ctx, g)
			return err
		})
	}
	return page, more, describing.Wait()
}

func (d *Directory) describe(ctx context.Context, g Named) (Description, error) {
	shown := Description{Name: g.Name, State: g.State, Generation: g.Generation, Members: []Member{}, Positions: []Position{}}
	for _, m := range g.Members {
		shown.Members = append(shown.Members, Member{m.ID, m.Instance, m.ClientID, m.Host, g.Assigned(m)})
	}
	for _, topic := range slices.Sorted(maps.Keys(g.Offsets)) {
		positions := map[int32]int64{}
		for partition, o := range g.Offsets[topic] {
			positions[partition] = o.Offset
		}
		tableName, lags, err := d.lagsOf(ctx, topic, positions)
		if err != nil && !errors.Is(err, table.ErrNotFound) {
			return shown, err
		}
		for _, partition := range slices.Sorted(maps.Keys(positions)) {
			p := Position{Topic: topic, Partition: partition, Offset: positions[partition]}
			if err == nil {
				p.Table, p.LagRows = tableName, new(lags[partition])
			}
			shown.Positions, shown.LagRows = append(shown.Positions, p), shown.LagRows+lags[partition]
		}
	}
	return shown, nil
}

func (d *Directory) lagsOf(ctx context.Context, topic string, positions map[int32]int64) (tableName string, lags map[int32]int64, _ error) {
	route, _ := d.Access.Topics.Route(topic)
	if route.Table == "" {
		return "", nil, table.ErrNotFound
	}
	inTable := map[int32]int64{}
	for partition, offset := range positions {
		inTable[partition] = max(offset, 0) - route.Shift
	}
	lags, _, err := d.Lag(ctx, route.Table, inTable)
	return route.Table, lags, err
}
