package auth

import (
	"context"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// A batch is written again without its ended tokens once they are half of it, so one token that lasts can't hold the room of a thousand.

// leastShrink is how many tokens must go for that. Fewer take no more room than a few single ones.
const leastShrink = 16

func (b *batch) worthShrinking(now time.Time) bool {
	lasting := b.lasting(now)
	return lasting > 0 && b.len()-lasting >= max(lasting, leastShrink)
}

func (k *Keyring) shrinkBatches(ctx context.Context, now time.Time) {
	all, _ := k.allBatches()
	for _, b := range all {
		shrink := func(record []byte) ([]byte, []string) { return b.withoutEnded(record, now) }
		if b.worthShrinking(now) && k.catalog.ShrinkTokenBatch(ctx, b.place, shrink) != nil {
			return // until the next sweep
		}
	}
}

// withoutEnded returns what is left of b's record, and the names that this frees.
// It returns nothing if b is a copy of an earlier record, or if no token would be left.
func (b *batch) withoutEnded(record []byte, now time.Time) (smaller []byte, freed []string) {
	stored, err := table.Unmarshal(record, func(p *pb.TokenBatch) (*pb.TokenBatch, error) { return p, nil })
	if err != nil || stored.Lines != b.stored.Lines {
		return nil, nil
	}
	left, kinds := new(pb.TokenBatch), map[string]uint32{}
	var lines strings.Builder
	for i := range b.len() {
		switch g := b.grant(i); {
		case !b.live(i):
		case g.expired(now):
			freed = append(freed, g.name())
		default:
			lines.WriteString(b.line(i) + "\n")
			addToken(left, kinds, stored.Kinds[b.kindOf(i)], b.proof(i), g.expires)
			left.Indexes = append(left.Indexes, b.index(i))
		}
	}
	if lines.Len() == 0 {
		return nil, nil
	}
	return finishBatch(left, lines.String()), freed
}

// replaceBatch puts a batch that has shrunk in the place of the copy's. It needs k.mu.
func (k *Keyring) replaceBatch(old, shrunk *batch) {
	for i := range old.len() {
		switch at, kept := shrunk.find(old.hash(i)); {
		case kept && !old.live(i):
			shrunk.revoke(at)
		case !kept:
			k.endInBatch(old.hash(i))
		}
	}
	k.batches[old.id()] = shrunk
}
