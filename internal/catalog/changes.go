package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// This file is what the version log needs of the catalog. Package versionlog has the rules.

// loggedKey holds the epoch and the stamp of a part up to which the log is known to be whole. Earlier releases leave the epoch out.
// It is no setting, so a restore removes it.
const loggedKey = Prefix + "logged"

// A catch-up takes a few calls one after another, and reads and keeps only so much, however far the log is behind.
const (
	catchUpBytes, catchUpReadBytes = 1 << 20, 4 << 20
	catchUpRecords                 = 128 // of one table
	catchUpCalls                   = 8   // at once
)

var errWatchEnded = errors.New("the catalog has ended the watch")

// Changes is what the catalog has done since the last Changes, up to the revision Through, which is never above its last swap.
type Changes struct {
	Through int64
	// Landings are in order. They may lack those up to Logged, those that a checkpoint has archived, and those in a Gap.
	Landings []Landing
	// Before has, for some tables, the record that their next landing follows. Only a catch-up sets it.
	Before []Landing
	// Gaps says whether the log has any, and Opened whether this catch-up has added to them.
	Gaps, Opened bool
	// Logged is what NoteLogged was last given, and Epoch is at least the one at Through. Either may be 0 if it has not changed.
	Logged     table.Position
	Epoch      table.Epoch
	RestoredIn table.Epoch // that of the last restore, or 0
	History    table.History
}

// Follow calls seen with all changes after a revision, until ctx ends or the watch fails. The first call catches up with the present.
// The log must be whole up to that revision, but for its gaps.
func (c *Client) Follow(ctx context.Context, after int64, seen func(Changes)) error {
	for {
		err := c.follow(ctx, after, c.listsSwaps.Load(), seen)
		if !errors.Is(err, errOtherFormat) {
			return err
		}
	}
}

// follow fails with errOtherFormat, before it calls seen, unless listed is right.
func (c *Client) follow(ctx context.Context, after int64, listed bool, seen func(Changes)) error {
	history := c.history.known.Load()
	if err := c.noteHistory(ctx, history); err != nil {
		return err
	}
	// Once swaps are lists, the watch leaves the records out. It shows each group's head, and the swap comes from its holder.
	end := endOf(Prefix)
	if listed {
		end = versionPrefix
	}
	watching, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.router.reign.Load().over, cancel)()
	silent := time.AfterFunc(callTimeout, cancel)
	defer silent.Stop()
	stream, present, err := c.watchKeys(watching, end, 0)
	if silent.Stop(); err != nil {
		return err
	}
	// etcd soon forgets old revisions, so the watch starts at the present, and what came before it is read.
	// Those reads also show that this is the catalog which the client knows.
	// They go on if the watch breaks meanwhile.
	changes, gaps, err := c.catchUp(ctx, after, present, listed)
	if err != nil {
		return err
	}
	in := c.unfolded.currentHistory() // or else a later one, which ends the watch
	for remembered := int64(0); ; {
		if c.history.known.Load() != history {
			return errNewHistory
		}
		if err := c.sawChange(history, remembered); err != nil {
			return err
		}
		changes.Gaps, changes.History = len(gaps.keys) > 0, history.lineage.Current()
		seen(changes)
		resp, err := stream.Recv()
		if err != nil || resp.Canceled {
			return cmp.Or(err, errWatchEnded)
		}
		changes = Changes{Through: changes.Through, RestoredIn: changes.RestoredIn}
		var swaps []span
		for _, e := range resp.Events {
			switch key := string(e.Kv.Key); {
			case key == restoreKey:
				return ErrRestored
			case key == historyKey:
				return errNewHistory
			case key == listsSwapsKey && !listed:
				c.listsSwaps.Store(true)
				return errWatchEnded
			case strings.HasPrefix(key, gapPrefix):
				gaps.see(e)
			case e.Type == mvccpb.DELETE:
				continue
			case key == epochKey:
				changes.Epoch = table.Epoch(numberAtEnd(e.Kv.Value))
			case key == loggedKey:
				changes.Logged = decodeLogged(e.Kv.Value)
			case isRecordKey(e.Kv.Key):
				changes.Landings = append(changes.Landings, recordsIn(e.Kv)...)
			case key == changeKey:
				changes.Through = e.Kv.ModRevision
			case strings.HasPrefix(key, groupPrefix):
				if changes.Through = e.Kv.ModRevision; listed {
					swaps = append(swaps, swapOfHead(e.Kv, in))
				}
			}
			remembered = laterRemembered(remembered, e.Kv)
		}
		if swaps != nil {
			if err := c.sawChange(history, remembered); err != nil {
				return err
			}
			if changes.Landings, err = c.landingsOf(watching, swaps); err != nil {
				return err
			}
		}
	}
}

func (c *Client) noteHistory(ctx context.Context, h *knownHistory) error {
	if c.config.NoteHistory == nil {
		return nil
	}
	return c.config.NoteHistory(ctx, h.lineage)
}

// persist repeats a transaction until it is answered, so that a catch-up keeps what it has.
func (c *Client) persist(ctx context.Context, operations func(timeouts int) []*pb.RequestOp) (*pb.TxnResponse, error) {
	for timeouts := 0; ; {
		sent := time.Now()
		resp, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: operations(timeouts)})
		if err == nil || ctx.Err() != nil || errors.Is(err, ErrReplaced) {
			return resp, err
		}
		if time.Since(sent) >= callTimeout {
			timeouts++
		}
		time.Sleep(retryPause)
	}
}

// inChunks calls do for so many of some items at a time, side by side.
func inChunks[T any](ctx context.Context, items []T, n int, do func(context.Context, []T) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(catchUpCalls)
	for some := range slices.Chunk(items, n) {
		calls.Go(func() error { return do(ctx, some) })
	}
	return calls.Wait()
}

// newest is a table's last records, newest first. The last has no contents if the catalog did not deliver those in time.
type newest struct {
	id      table.ID
	limit   int
	records []Landing
	more    bool
	lost    bool // as in tailRead
}

func (c *Client) readNewest(ctx context.Context, tables []*newest) error {
	return inChunks(ctx, tables, tailsInCall/2, func(ctx context.Context, some []*newest) error {
		resp, err := c.persist(ctx, func(timeouts int) (operations []*pb.RequestOp) {
			for _, t := range some {
				page := getRecords(t.id, NoTail, 0, t.limit)
				if timeouts > 1 { // The answer may be too large for the time that a call has.
					page = keysOnly(getRecords(t.id, NoTail, 0, 1))
				}
				operations = append(operations, page)
			}
			return andPosition(operations...)
		})
		if err != nil {
			return err
		}
		reads := make([]*tailRead, len(some))
		for i, t := range some {
			reads[i] = &tailRead{Want: tail.Want{Table: t.id, Limit: t.limit}}
			for _, kv := range found(resp, i) {
				if _, version := versionsOf(kv); len(kv.Value) == 0 { // It landed no later than its key was written.
					reads[i].records = []Landing{{Revision: kv.ModRevision, Table: t.id, Version: version}}
				} else {
					reads[i].records = append(reads[i].records, recordsIn(kv)...)
				}
			}
		}
		if err := c.complete(ctx, c.positionIn(resp), false, reads...); err != nil {
			return err
		}
		for i, t := range some {
			t.records, t.lost = reads[i].records, reads[i].lost != nil
			cut := len(t.records) == t.limit && t.records[t.limit-1].Version > 1
			t.more = resp.Responses[i].GetResponseRange().GetMore() || cut
		}
		return nil
	})
}

// between returns the landings between two revisions, and the record before them if there is one. ok is false if it lacks any of them.
func (t *newest) between(after, through int64) (landings, before []Landing, bytes int, ok bool) {
	if t.lost {
		return nil, nil, 0, false
	}
	for _, l := range t.records {
		switch {
		case len(l.Record) == 0:
			return nil, nil, 0, l.Revision <= after && landings == nil
		case l.Revision != 0 && l.Revision <= after: // A damaged list has no revisions.
			return landings, []Landing{l}, bytes, true
		case l.Revision == 0:
			return nil, nil, 0, false
		case l.Revision <= through:
			landings, bytes = append(landings, l), bytes+len(l.Record)
		}
	}
	return landings, nil, bytes, !t.more
}

// newestOf reads some tables far enough back for between, unless that is much.
func (c *Client) newestOf(ctx context.Context, ids []table.ID, after, through int64) (tables []*newest, _ error) {
	for _, id := range ids {
		tables = append(tables, &newest{id: id, limit: 1})
	}
	if err := c.readNewest(ctx, tables); err != nil {
		return nil, err
	}
	changed := slices.DeleteFunc(slices.Clone(tables), func(t *newest) bool {
		_, _, _, ok := t.between(after, through)
		return ok || t.lost
	})
	for _, t := range changed {
		t.limit = min(max(catchUpReadBytes/len(changed)/max(len(t.records[0].Record), 1), 2), catchUpRecords)
	}
	return tables, c.readNewest(ctx, changed)
}

// catchUp reads the tables at different moments. That misses nothing but what is archived meanwhile, since a record never changes.
// It opens a gap for each table of which the log lacks much, so that the others need not wait for it.
func (c *Client) catchUp(ctx context.Context, after, through int64, listed bool) (changes Changes, gaps gapKeys, _ error) {
	resp, err := c.persist(ctx, func(int) []*pb.RequestOp {
		return andPosition(get(loggedKey), get(epochKey), get(restoreKey), getRootKeys(fewTables), getAll(gapPrefix), getAll(groupPrefix), get(changeKey),
			get(listsSwapsKey), get(clusterKey))
	})
	if err != nil {
		return changes, gaps, err
	} else if reached := len(found(resp, 7)) > 0; reached != listed {
		c.listsSwaps.Store(reached)
		return changes, gaps, errOtherFormat
	}
	lastSwap := max(lastChange(resp, 5), lastChange(resp, 6))
	changes = Changes{Through: min(through, lastSwap), Logged: decodeLogged(valueOf(resp, 0)), Epoch: table.Epoch(numberAtEnd(valueOf(resp, 1)))}
	changes.RestoredIn, after = epochOfRestore(valueOf(resp, 2)), max(after, changes.Logged.Revision)
	gaps.read(resp, 4)
	var tables []*newest
	ok := listed && after > lastChange(resp, 8) // A restore writes versions without a swap, and then the cluster's id.
	if ok {
		tables, ok = c.newestInSwaps(ctx, c.positionIn(resp), after)
	}
	if !ok {
		// A version lands in a swap or in a restore, which ends by writing the epoch.
		ids, err := c.tablesToRead(ctx, resp.Responses[3].GetResponseRange(), after, max(lastSwap, lastChange(resp, 1)))
		if err == nil {
			tables, err = c.newestOf(ctx, ids, after, through)
		}
		if err != nil {
			return changes, gaps, err
		}
	}
	size := func(t *newest) int {
		_, _, bytes, _ := t.between(after, through)
		return bytes
	}
	slices.SortStableFunc(tables, func(a, b *newest) int { return size(a) - size(b) })
	var behind []table.ID
	room := catchUpBytes
	for _, t := range tables {
		if landings, before, bytes, ok := t.between(after, through); ok && bytes <= room {
			changes.Landings, changes.Before, room = append(changes.Landings, landings...), append(changes.Before, before...), room-bytes
		} else {
			behind = append(behind, t.id)
		}
	}
	slices.SortFunc(changes.Landings, func(a, b Landing) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Table, b.Table), cmp.Compare(a.Version, b.Version))
	})
	if n := len(changes.Landings); n > 0 { // A restore writes versions without a swap.
		changes.Through = max(changes.Through, changes.Landings[n-1].Revision)
	}
	changes.Opened = behind != nil
	err = c.openGaps(ctx, behind, after, &gaps)
	return changes, gaps, err
}

// Parents returns what comes before each of some versions: a record, or the table's first root.
// The entry is zero if a checkpoint has made that needless, or if the table is damaged.
func (c *Client) Parents(ctx context.Context, versions []Landing) ([]table.LogEntry, error) {
	parents, places := make([]table.LogEntry, len(versions)), make([]int, len(versions))
	for i, v := range versions {
		places[i], parents[i].Table = i, v.Table
	}
	return parents, inChunks(ctx, places, tailsInCall/2, func(ctx context.Context, some []int) error {
		var firsts, others []int
		var ranges []between
		for _, at := range some {
			if v := versions[at]; v.Version == 1 {
				firsts = append(firsts, at)
			} else {
				others, ranges = append(others, at), append(ranges, between{v.Table, v.Version - 2, v.Version - 1})
			}
		}
		var both errgroup.Group
		both.Go(func() error { return c.readFirstRoots(ctx, parents, firsts) })
		reads, err := c.readBetween(ctx, ranges)
		for i, r := range reads {
			parents[others[i]].Record = r.head().Record
		}
		return cmp.Or(both.Wait(), err)
	})
}

// readFirstRoots fills in the entries at some places, whose tables are set.
func (c *Client) readFirstRoots(ctx context.Context, entries []table.LogEntry, places []int) error {
	if len(places) == 0 {
		return nil
	}
	var operations []*pb.RequestOp
	for _, at := range places {
		operations = append(operations, getRoot(entries[at].Table), getRecords(entries[at].Table, NoTail, 0, pageKeys))
	}
	resp, err := c.do(ctx, andPosition(operations...)...)
	if err != nil {
		return err
	}
	tables, reads := make([]*tableRead, len(places)), make([]*tailRead, len(places))
	for i, at := range places {
		tables[i] = tableIn(resp, 2*i, wantAfter(entries[at].Table, 0))
		reads[i] = tables[i].tailRead
		if err := c.addPages(ctx, reads[i], resp, 2*i+1, found(resp, 2*i)); err != nil {
			return err
		}
	}
	if err := c.complete(ctx, c.positionIn(resp), false, reads...); err != nil {
		return err
	}
	for i, t := range tables {
		if s, err := t.snapshot(nil, 0); err == nil && s.Root.Manifest == "" {
			entries[places[i]] = s.FirstRootEntry()
		}
	}
	return nil
}

// NoteLogged tells other nodes that the log is whole up to a part. A late note only makes them log some versions again.
func (c *Client) NoteLogged(ctx context.Context, part table.Position) error {
	value := slices.Concat(number(uint64(part.Epoch)), number(uint64(part.Revision)))
	_, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{put(loggedKey, value)}})
	return err
}

func decodeLogged(value []byte) table.Position {
	return table.Position{Epoch: table.Epoch(numberAtEnd(value[:max(len(value)-8, 0)])), Revision: int64(numberAtEnd(value))}
}

func epochOfRestore(value []byte) table.Epoch {
	return table.Epoch(numberAtEnd(value[:min(len(value), 8)]))
}
