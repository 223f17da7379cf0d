package etcd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// Sums cannot show damage that came before them: in a copy from a damaged leader, or on the disk of
// an earlier release. So before it serves, a member also compares
// a hash of its database with the hashes of those that serve.

const (
	compareTimeout = 10 * time.Second
	compareTries   = 5 // a member that is just compacting gives no hash that can be compared
)

var errDiffers = errors.New("the catalog member's database differs from the other members'")

// pedigree is what else speaks for a database.
type pedigree int

const (
	summed   pedigree = iota // it agrees with its sums
	unsummed                 // it has none
	copied                   // it has just come from the leader, so nothing is lost by copying again
)

func (m *Member) pedigree() pedigree {
	switch {
	case m.disk.seal() == learning || m.disk.seal() == filled:
		return copied
	case m.held.summed:
		return summed
	}
	return unsummed
}

// judge says whether a member with the hash own may serve, must be replaced, or (if neither) must wait.
func judge(own uint32, others []uint32, members int, p pedigree) (sound, damaged bool) {
	votes := map[uint32]int{own: 1}
	for _, hash := range others {
		votes[hash]++
	}
	outvoted := slices.ContainsFunc(others, func(hash uint32) bool { return hash != own && votes[hash] > members/2 })
	switch {
	case len(votes) == 1:
		return true, false
	case outvoted || p == copied: // a copy agrees with its source, which proves nothing
		return false, true
	}
	return p == summed || votes[own] > members/2, false
}

// compare returns nil once this member's database may be served.
func (m *Member) compare(ctx context.Context, p pedigree) error {
	complain := complainer(m.cfg.Log)
	for len(m.cfg.Members) > 1 {
		own, others := m.hashes(ctx, p)
		switch sound, damaged := judge(own, others, len(m.cfg.Members), p); {
		case sound:
			return ctx.Err()
		case damaged:
			return fmt.Errorf("%w: its hash is %08x, and theirs are %08x", errDiffers, own, others)
		}
		complain("this member's database differs from another's, so it waits for more members to tell which is damaged")
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// hashes returns this member's hash, and those of the same revisions on the members that serve.
func (m *Member) hashes(ctx context.Context, p pedigree) (own uint32, others []uint32) {
	ctx, cancel := context.WithTimeout(ctx, compareTimeout)
	defer cancel()
	patience := requestTimeout
	if p == summed {
		patience = time.Second // a paused member should not hold up an ordinary restart
	}
	brief, cancelBrief := context.WithTimeout(ctx, patience)
	defer cancelBrief()
	endpoints := m.endpoints(m.askAll(brief))
	client, err := m.client(endpoints)
	if err != nil {
		return 0, nil // none serves
	}
	defer client.Close()
	for range compareTries {
		mine, _, err := m.etcd.Server.KV().HashStorage().HashByRev(0)
		if err != nil {
			break
		}
		var got []uint32
		for _, endpoint := range endpoints {
			theirs, err := client.HashKV(ctx, endpoint, mine.Revision)
			for errors.Is(err, rpctypes.ErrFutureRev) { // it is behind; ctx bounds this
				time.Sleep(pollInterval)
				theirs, err = client.HashKV(ctx, endpoint, mine.Revision)
			}
			if err == nil && theirs.CompactRevision == mine.CompactRevision && theirs.Header.ClusterId == uint64(m.etcd.Server.Cluster().ID()) {
				got = append(got, theirs.Hash)
			}
		}
		if len(got) > len(others) {
			own, others = mine.Hash, got
		}
		if len(others) == len(endpoints) {
			break
		}
		time.Sleep(pollInterval)
	}
	return own, others
}
