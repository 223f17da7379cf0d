package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// ErrRewound means that the catalog has forgotten something that it had committed. Going on
// would give out versions twice, and let garbage collection delete the files of the forgotten ones.
var ErrRewound = errors.New("the catalog is older than it has been")

var errStarting = errors.New("it is starting, and waits for the catalog and the store")

// barriers bar a client's calls: for as long as the store is in doubt, and for good after a rewind
// or an upgrade that has left this build behind.
type barriers struct{ held, rewound atomic.Pointer[error] }

// Barred returns why calls are not being sent, or nil.
func (c *Client) Barred() error {
	if err := c.barriers.rewound.Load(); err != nil {
		return *err
	}
	if err := c.barriers.held.Load(); err != nil {
		return *err
	}
	return nil
}

type evenIfHeldKey struct{}

// EvenIfHeld lets the calls made with ctx pass a Hold or a doubt, though not a Bar. It is for the checks that end the hold.
func EvenIfHeld(ctx context.Context) context.Context {
	return context.WithValue(ctx, evenIfHeldKey{}, true)
}

func (c *Client) barredFor(ctx context.Context) error {
	err := c.Barred()
	if err != nil && c.barriers.rewound.Load() == nil && ctx.Value(evenIfHeldKey{}) != nil {
		return nil
	}
	return err
}

// Hold makes calls fail with why, until Release.
func (c *Client) Hold(why error) {
	why = fmt.Errorf("%w: %w", table.ErrUnavailable, why)
	c.barriers.held.Store(&why)
}

// Release ends the wait that Hold or Config.Held began.
func (c *Client) Release() { c.barriers.held.Store(nil) }

// Bar makes every later call fail with why.
func (c *Client) Bar(why error) {
	why = fmt.Errorf("%w: %w", table.ErrUnavailable, why)
	c.barriers.rewound.CompareAndSwap(nil, &why)
}

// sawRevision takes the revision of an answer, and the highest seen before its request left.
// Calls are linearizable, so the first is never below the second.
func (c *Client) sawRevision(before, revision int64) error {
	if revision < before {
		c.Bar(fmt.Errorf("%w: it is at revision %d, and was at %d", ErrRewound, revision, before))
		return c.Barred()
	}
	for old := before; old < revision && !c.revision.CompareAndSwap(old, revision); {
		old = c.revision.Load()
	}
	return nil
}

// State is whose catalog this is, and how far it has come.
type State struct {
	Cluster string // random, and empty until the first node has started
	table.Position
	Joined    bool     // some node has
	LastTable table.ID // as LastID returns it
	// PackStores is the setting table.PackStoresSetting, which is empty if the packs are in the main store.
	PackStores string
	Format     table.Format // of the view, so zero until a node has joined
	// Marker is the key of the last rollback marker that was recorded, if any. MarkerRequest is the revision of the last request for one.
	Marker        string
	MarkerRequest int64
	History       table.History
	Logged        table.Position // see NoteLogged
	// JustRestored says that a restore has filled the catalog, and that no node has joined since.
	JustRestored bool
}

// State reads the catalog's state, even while other calls are barred. It fails with
// table.ErrOldFormat if the catalog is too old to be upgraded, and with table.ErrUnsupportedFormat
// if it is at a format that this build lacks, or has another number of groups.
func (c *Client) State(ctx context.Context) (State, error) {
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{
		get(idBaseKey), get(idCounterKey), get(clusterKey), get(formatKey), get(epochKey), get(viewKey), get(groupsKey),
		get(packStoresKey), get(markerKey), get(markerRequestKey), get(restoreKey), get(historyKey), get(loggedKey),
	}})
	if err != nil {
		return State{}, err
	}
	if err := c.checkIdentity(valueOf(resp, 2), valueOf(resp, 3), valueOf(resp, 6)); err != nil {
		return State{}, err
	}
	view, err := decodeView(valueOf(resp, 5))
	if err != nil && valueOf(resp, 2) == nil { // The earliest builds gave a cluster no id, and their views had no tags.
		err = fmt.Errorf("the catalog %w", table.ErrOldFormat)
	} else if err == nil && view.Format != 0 {
		err = view.Format.Check("the cluster")
	}
	if err != nil {
		return State{}, err
	}
	if valueOf(resp, 2) != nil {
		c.noteRestore(valueOf(resp, 10))
	}
	var requested int64
	for _, kv := range found(resp, 9) {
		requested = kv.ModRevision
	}
	return State{
		Format: view.Format, Marker: string(valueOf(resp, 8)), MarkerRequest: requested, History: table.ParseHistory(string(valueOf(resp, 11))),
		Cluster:   string(valueOf(resp, 2)),
		Position:  table.Position{Epoch: table.Epoch(numberAtEnd(valueOf(resp, 4))), Revision: resp.Header.Revision},
		Joined:    valueOf(resp, 5) != nil,
		LastTable: lastID(resp), PackStores: string(valueOf(resp, 7)), Logged: decodeLogged(valueOf(resp, 12)),
		JustRestored: view.Issued.IsRestore(),
	}, nil
}

// CheckFormat fails as State does for a catalog that this build cannot use, but waits out an election.
func (c *Client) CheckFormat(ctx context.Context) error {
	if _, err := c.do(ctx, get(formatKey)); err != nil {
		return err
	}
	_, err := c.State(ctx)
	return err
}

// putIdentity says whose catalog this is, and how it is laid out. The cluster's id comes last.
func putIdentity(cluster string, groups int) []*pb.RequestOp {
	return []*pb.RequestOp{
		put(formatKey, number(uint64(table.FormatGuarded))), put(groupsKey, number(uint64(groups))), put(clusterKey, []byte(cluster)),
	}
}

// checkIdentity takes the values that putIdentity stored.
func (c *Client) checkIdentity(cluster, format, groups []byte) error {
	if cluster != nil && table.Format(numberAtEnd(format)) <= table.FormatTagged {
		return fmt.Errorf("the catalog %w", table.ErrOldFormat)
	}
	return c.checkGroups(groups)
}

// checkGroups refuses another number than the stored one. Two nodes would otherwise take the turns of
// different groups for one table, and could fork its history.
func (c *Client) checkGroups(stored []byte) error {
	if stored == nil || c.config.Groups == 0 || numberAtEnd(stored) == uint64(c.config.Groups) {
		return nil
	}
	return fmt.Errorf("the cluster divides its tables into %d groups and this node into %d (--groups), so %w. "+
		"The flag is the number that the cluster began with, even after `turntable groups`",
		numberAtEnd(stored), c.config.Groups, table.ErrUnsupportedFormat)
}

// Christen gives the catalog a cluster's id and pack stores unless it has an id, even while other calls are barred.
func (c *Client) Christen(ctx context.Context, cluster string, packStores []byte) error {
	_, err := c.send(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{is(clusterKey, nil)},
		Success: append(append(putFormatsReached(table.FormatGuarded), putOrRemove(packStoresKey, packStores)), putIdentity(cluster, cmp.Or(c.config.Groups, table.DefaultGroups))...),
	})
	return err
}

const packStoresKey = settingPrefix + table.PackStoresSetting

// SwapPackStores is SwapSetting for State.PackStores, even while other calls are barred: a node
// that starts may have to note that a store is empty before it can check the catalog against the packs.
func (c *Client) SwapPackStores(ctx context.Context, old, next []byte) (bool, error) {
	resp, err := c.send(ctx, callTimeout, swapOf(packStoresKey, old, next))
	return err == nil && resp.Succeeded, err
}

// MovePacks sets the list of pack stores and the epoch at once, unless the list, the epoch or any table has changed since a revision.
func (c *Client) MovePacks(ctx context.Context, since int64, list []byte, epoch table.Epoch) (bool, error) {
	unchanged := func(from, to string) *pb.Compare { return unchangedSince(since, from, to) }
	resp, err := c.txn(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{unchanged(packStoresKey, ""), unchanged(epochKey, ""), unchanged(groupPrefix, endOf(groupPrefix))},
		Success: []*pb.RequestOp{putOrRemove(packStoresKey, list), put(epochKey, number(uint64(epoch)))},
	})
	return err == nil && resp.Succeeded, err
}
