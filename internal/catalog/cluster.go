package catalog

import (
	"bytes"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// View reads who is alive.
func (c *Client) View(ctx context.Context) (member.View, error) {
	resp, err := c.do(ctx, get(viewKey))
	if err != nil {
		return member.View{}, err
	}
	return decodeView(valueOf(resp, 0))
}

func decodeView(b []byte) (v member.View, err error) {
	if b == nil {
		return v, nil // no node has ever joined
	}
	if v, err = table.Unmarshal(b, member.ViewFromProto); err != nil {
		return v, damaged("the view", err)
	}
	return v, nil
}

func putView(v *member.View) []*pb.RequestOp {
	return []*pb.RequestOp{put(viewKey, table.Marshal(v.Proto())), put(viewIDKey, number(v.ID))}
}

func viewIs(id uint64) []*pb.Compare {
	if id == 0 {
		return []*pb.Compare{is(viewIDKey, nil)}
	}
	return []*pb.Compare{is(viewIDKey, number(id))}
}

// sameSettings is the condition on which a node may change the view, or ask another to admit it.
func (c *Client) sameSettings() []*pb.Compare {
	if c.config.Groups == 0 {
		return c.sameTiming()
	}
	// A restore may have changed the groups while this node was frozen or cut off.
	return append(c.sameTiming(), is(groupsKey, number(uint64(c.config.Groups))))
}

// Heartbeat carries out a member.Heartbeat, and reads the epoch on the way. A transaction
// without a put is a read to etcd, and does not go through its log.
func (c *Client) Heartbeat(ctx context.Context, h member.Heartbeat) (member.HeartbeatDone, table.Epoch, error) {
	req := &pb.TxnRequest{
		Compare: viewIs(h.View),
		Success: []*pb.RequestOp{get(epochKey), get(requestKey)},
		Failure: []*pb.RequestOp{get(epochKey), get(viewKey)},
	}
	if h.Vet {
		req.Compare = append(req.Compare, c.sameSettings()...)
	}
	if h.ReadRecords {
		req.Success = append(req.Success, getAll(heartbeatPrefix), put(requestKey, nil))
	}
	if h.Record != nil {
		req.Success = append(req.Success, put(heartbeatKey(h.Self), table.Marshal(h.Record.Proto())))
	}
	sent := time.Now()
	defer time.AfterFunc(c.router.lateAfter()+c.config.Latency, c.router.reconsider).Stop()
	resp, err := c.txn(ctx, h.Timeout, req)
	if err != nil {
		return member.HeartbeatDone{Failed: true}, 0, err
	}
	c.router.pace.note(min(time.Since(sent), max(h.Timeout, c.router.pace.patience()))) // Any longer, and this process was paused.
	epoch := table.Epoch(numberAtEnd(valueOf(resp, 0)))
	if !resp.Succeeded {
		view, err := decodeView(valueOf(resp, 1))
		return member.HeartbeatDone{View: &view, Failed: err != nil}, epoch, err
	}
	var done member.HeartbeatDone
	for _, kv := range found(resp, 1) {
		done.Request = kv.ModRevision
	}
	if h.ReadRecords {
		done.Records = map[table.Incarnation]member.HeartbeatRecord{}
		for _, kv := range found(resp, 2) {
			if r, err := table.Unmarshal(kv.Value, member.HeartbeatRecordFromProto); err == nil {
				done.Records[table.Incarnation(numberAtEnd(kv.Key))] = r
			}
		}
	}
	return done, epoch, nil
}

// Propose swaps the view, which is the only way to join, leave, fence or raise the format.
// It returns the view afterwards, and whether that is the one proposed.
func (c *Client) Propose(ctx context.Context, p member.Propose) (member.View, bool, error) {
	return c.propose(ctx, p, nil)
}

func (c *Client) propose(ctx context.Context, p member.Propose, also []*pb.RequestOp) (member.View, bool, error) {
	req := &pb.TxnRequest{
		Compare: append(viewIs(p.Next.ID-1), notTooLate(ctx)...),
		Success: putView(&p.Next),
		Failure: []*pb.RequestOp{get(viewKey), get(groupsKey), get(epochKey)},
	}
	req.Compare = append(req.Compare, c.sameSettings()...)
	if len(p.Removed) > 0 {
		// One operation however many leave. Those who stay write theirs again when asked.
		req.Success = append(req.Success, remove(heartbeatPrefix, endOf(heartbeatPrefix)))
	}
	req.Success = append(append(req.Success, putFormatsReached(p.Next.Format)...), also...)
	if p.Next.ID == 1 {
		req.Success = append(req.Success, put(epochKey, number(1)))
	}
	resp, err := c.txn(ctx, callTimeout, req)
	if err != nil || resp.Succeeded {
		return p.Next, err == nil, err
	}
	if tooLate(ctx, resp, 2) { // as a request to finish an upgrade may be
		return member.View{}, false, table.ErrTooLate
	}
	if err := c.checkGroups(valueOf(resp, 1)); err != nil {
		c.Bar(err)
		return member.View{}, false, err
	}
	view, err := decodeView(valueOf(resp, 0))
	return view, false, err
}

// WatchView calls seen with each new view until ctx ends. It may miss some: it only makes
// news travel faster than heartbeats would.
func (c *Client) WatchView(ctx context.Context, seen func(member.View)) {
	c.watch(ctx, viewKey, func(value []byte) {
		if view, err := decodeView(value); err == nil {
			seen(view)
		}
	})
}

// watch calls seen with a key's new values until ctx ends.
func (c *Client) watch(ctx context.Context, key string, seen func(value []byte)) {
	for ctx.Err() == nil {
		c.watchOnce(ctx, key, seen)
		select {
		case <-ctx.Done():
		case <-time.After(2 * retryPause):
		}
	}
}

func (c *Client) watchOnce(ctx context.Context, key string, seen func(value []byte)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A leader that has handed over because it is slow would bring the news late.
	defer context.AfterFunc(c.router.reign.Load().over, cancel)()
	stream, err := pb.NewWatchClient(c.router.current().conn).Watch(ctx)
	if err != nil {
		return
	}
	err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
		CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)},
	}})
	for err == nil {
		var resp *pb.WatchResponse
		if resp, err = stream.Recv(); err != nil || resp.Canceled {
			return
		}
		if n := len(resp.Events); n > 0 {
			c.travel()
			seen(resp.Events[n-1].Kv.Value)
		}
	}
}

// AdvanceEpoch moves the epoch on by one, if it is still from.
func (c *Client) AdvanceEpoch(ctx context.Context, from table.Epoch) error {
	_, err := c.txn(ctx, callTimeout, &pb.TxnRequest{
		Compare: append(c.sameTiming(), is(epochKey, number(uint64(from)))),
		Success: []*pb.RequestOp{put(epochKey, number(uint64(from+1)))},
	})
	return err
}

// EpochAge returns how old some node has found epoch e to be at least, or 0.
func (c *Client) EpochAge(ctx context.Context, e table.Epoch) (time.Duration, error) {
	resp, err := c.do(ctx, get(epochAgeKey))
	if err != nil {
		return 0, err
	}
	if age, ok := bytes.CutPrefix(valueOf(resp, 0), number(uint64(e))); ok {
		return time.Duration(numberAtEnd(age)), nil
	}
	return 0, nil
}

// NoteEpochAge records that epoch e is at least so old, if it is still the current one.
// That stays true however late it lands.
func (c *Client) NoteEpochAge(ctx context.Context, e table.Epoch, age time.Duration) error {
	_, err := c.txn(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{is(epochKey, number(uint64(e)))},
		Success: []*pb.RequestOp{put(epochAgeKey, append(number(uint64(e)), number(uint64(age))...))},
	})
	return err
}
