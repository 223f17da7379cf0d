package catalog

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// A fold needs no turn, and any client may make one. It stores the tables' lists in many transactions, and in the last moves the
// group's mark and deletes the swaps' keys. Each of them writes the mark, on condition that no one else has since the one before.
// So of two folds only one goes on, and one of which the catalog has forgotten a step can't end.

const (
	// A swap is folded once it is foldAfter old, by when a checkpoint has archived most records of a busy table.
	// Compactions begin half way between two rounds of folds, which they would hold up.
	foldAfter = CompactEvery / 2
	// A group whose holder has not folded it for so many rounds is folded by the node that has the cluster's jobs.
	neglectedRounds = 2
	// etcd applies no swap while it applies a step, which is full at so many keys or bytes.
	stepKeys, stepBytes = 96, 192 << 10
	// One call reads the short lists of so many tables.
	joinsInCall = 32
	// A fold looks at foldBytes of swaps at a time. Its copies need room, so it takes at most one part in foldShare of the quota.
	foldBytes, foldShare = 64 << 20, 64
)

var errFoldedMeanwhile = errors.New("another node is folding the group")

// KeepFolding folds the groups whose last swap this client has made, until ctx ends. While helps says so, it folds neglected ones too.
func (c *Client) KeepFolding(ctx context.Context, helps func() bool, log *slog.Logger) {
	var (
		marks  [table.MaxGroups]int64
		rounds [table.MaxGroups]int // in which that mark has stood, with swaps to fold
	)
	for duration.Sleep(ctx, UntilCompaction()) {
		if known := c.Unfolded(); known.Swaps == 0 && known.Bytes == 0 && !helps() {
			continue
		}
		p, err := c.readPosition(ctx)
		if err != nil || !duration.Sleep(ctx, foldAfter) {
			continue
		}
		var folds sync.WaitGroup
		for g := range table.Group(table.MaxGroups) {
			at := &p.of[g]
			if rounds[g]++; at.marked != marks[g] || !at.hasUnfolded() {
				marks[g], rounds[g] = at.marked, 0
			}
			neglected := rounds[g] >= neglectedRounds && helps()
			if at.hasUnfolded() && (c.unfolded.hasMade(&at.span) || neglected) {
				folds.Go(func() {
					if err := c.Fold(ctx, g, at.last); errors.Is(err, ErrUnreadable) {
						log.Error("could not fold the last swaps", "error", err)
					}
				})
			}
		}
		folds.Wait()
	}
}

// hasMade reports whether this client has made a span's last swap, or a later one under the same incarnation.
func (u *unfolded) hasMade(s *span) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	state := &u.of[s.group]
	return state.own >= s.through && state.ownBy == s.holder
}

// Fold moves the records of a group's swaps up to a revision to their tables' own keys. After an error it may have done part of that.
func (c *Client) Fold(ctx context.Context, g table.Group, revision int64) error {
	for {
		p, err := c.readPosition(ctx)
		if err != nil || !p.of[g].hasUnfolded() {
			return err
		}
		at := &p.of[g]
		h, err := c.haulGroup(Urgent(ctx), at, haul{most: foldBytes})
		if err != nil {
			return err
		}
		due, room := 0, quotaOf(c.room.last.Load())/foldShare
		for ; due < len(h.swaps) && h.swaps[due].Revision <= revision && room > 0; due++ {
			room -= int64(h.swaps[due].Bytes())
		}
		if due == 0 {
			return nil
		}
		f := &fold{Client: c, group: g, marked: at.marked, after: h.swaps[0].Sequence - 1, folded: at.folded, regrouped: h.swaps[0].Revision < p.raised}
		if at.damaged {
			f.folded = h.swaps[0].Revision - 1
		}
		if err := f.run(ctx, h.swaps, due); err != nil || f.folded >= min(revision, at.last) {
			return err
		}
	}
}

// fold is one under way.
type fold struct {
	*Client
	group table.Group
	// These are in the group's mark, which was written at the revision marked.
	after          uint64
	folded, marked int64
	// regrouped says that its tables may have had checkpoints in other groups since, which only their roots show.
	regrouped bool

	step        []*pb.RequestOp
	keys, bytes int
}

// run folds so many of some swaps.
func (f *fold) run(ctx context.Context, unfolded []*tail.Swap, due int) error {
	// The calls go one after another, so they are as full as they may be. A fold that is slow leaves more swaps for the next.
	for moves := tail.Fold(unfolded, unfolded[due-1].Sequence); len(moves) > 0; {
		joined, err := f.join(ctx, moves)
		if err != nil {
			return err
		}
		for i := range joined {
			if err := f.move(ctx, &moves[i], joined[i]); err != nil {
				return err
			}
		}
		moves = moves[len(joined):]
	}
	if err := f.send(ctx); err != nil {
		return err
	}
	// etcd deletes keys as slowly as it puts them, so the swaps' go in steps too.
	for some := range slices.Chunk(unfolded[:due], stepKeys) {
		last := some[len(some)-1]
		f.step = append(f.step, remove(swapKey(f.group, f.after+1), swapKey(f.group, last.Sequence+1)))
		f.after, f.folded = last.Sequence, last.Revision
		if err := f.send(ctx); err != nil {
			return err
		}
	}
	return nil
}

// join adds their tables' short lists to as many of the first moves as one call allows. For each of those it returns what deletes the lists, or nil.
func (f *fold) join(ctx context.Context, moves []tail.Move) ([]*pb.RequestOp, error) {
	var reads []*pb.RequestOp
	var joining []int
	for i := range moves {
		if len(joining) == joinsInCall {
			moves = moves[:i]
			break
		}
		if m := &moves[i]; m.MayJoin() || f.regrouped && len(m.Records) > 0 {
			lists := getRecords(m.Table, m.Records[0].Version-1, m.Archived, tail.MostJoined)
			reads, joining = append(reads, lists, get(rootKey(m.Table)+shortRootSuffix)), append(joining, i)
		}
	}
	removals := make([]*pb.RequestOp, len(moves))
	if reads == nil {
		return removals, nil
	}
	resp, err := f.do(ctx, reads...)
	if err != nil {
		return nil, err
	}
	for n, i := range joining {
		var lists [][]Landing
		own := found(resp, 2*n)
		for j := 0; j < len(own) && !isRecordKey(own[j].Key); j++ {
			lists = append(lists, recordsIn(own[j]))
		}
		root, _ := table.Unmarshal(valueOf(resp, 2*n+1), table.RootFromProto) // It may be old or missing, which only keeps more.
		if joined := moves[i].Join(lists, root.Through); joined > 0 {
			removals[i] = remove(string(own[0].Key), string(own[joined-1].Key)+"\x00")
		}
	}
	return removals, nil
}

// move stores no list of a table that has been forgotten, since nothing would ever delete that.
func (f *fold) move(ctx context.Context, m *tail.Move, removeJoined *pb.RequestOp) error {
	if m.Archived != 0 {
		if err := f.makeRoom(ctx, 0); err != nil {
			return err
		}
		f.step, f.keys = append(f.step, removeThrough(m.Table, m.Archived)), f.keys+1
	}
	hasRoot := exists(rootKey(m.Table))
	hasRoot.RangeEnd = []byte(rootKey(m.Table + 1))
	for _, list := range m.Lists() {
		if err := f.makeRoom(ctx, tail.Size(list)); err != nil {
			return err
		}
		f.step, f.keys, f.bytes = append(f.step, when(hasRoot, putList(list))), f.keys+1, f.bytes+tail.Size(list)
	}
	if removeJoined != nil {
		f.step, f.keys = append(f.step, removeJoined), f.keys+tail.JoinEvery
	}
	return nil
}

// makeRoom sends the step unless another key fits, with so many bytes.
func (f *fold) makeRoom(ctx context.Context, bytes int) error {
	if f.keys >= stepKeys || f.bytes > 0 && f.bytes+bytes > stepBytes {
		return f.send(ctx)
	}
	return nil
}

// send tries once. If a step's outcome is unknown, so is the revision of the mark.
func (f *fold) send(ctx context.Context) error {
	if len(f.step) == 0 {
		return nil
	}
	resp, err := f.txn(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{changedAt(foldMarkKey(f.group), pb.Compare_EQUAL, f.marked)},
		Success: append(f.step, putFoldMark(f.group, f.after, f.folded)),
	})
	if err != nil {
		return err
	} else if !resp.Succeeded {
		return errFoldedMeanwhile
	}
	f.marked, f.step, f.keys, f.bytes = resp.Header.Revision, nil, 0, 0
	return nil
}
