package scan

import (
	"context"
	"errors"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A long read of a busy table comes to the tail seconds after it has looked at the catalog. A checkpoint has archived those writes by then,
// and the owner has dropped its copies. They lie in thousands of packs, but also in one new data file. So a read that finds
// many writes missing from the peer cache first looks for a newer root, and reads the packs only if that does not help.

const (
	manyMisses = 64
	// packsFor is how long a read goes on with packs before it looks again.
	packsFor = time.Second
)

var errMayBeArchived = errors.New("the peer cache lacks many of the tail's writes")

// fetchTailPart fetches some of the writes of p's tail. It may return errMayBeArchived if p.packsUntil is set.
func (s *Scanner) fetchTailPart(ctx context.Context, p *plan, writes []*table.Write) ([][]byte, error) {
	// This comes first, since the peers may take longer than packsFor. The read would then never get further.
	mayLook := p.packsUntil != nil && !time.Now().Before(*p.packsUntil)
	data, misses := s.fetchFromPeers(ctx, p.table, writes)
	if misses >= manyMisses && mayLook {
		return nil, errMayBeArchived
	}
	return data, s.fetchFromPacks(ctx, p.table, writes, data, p.cached, partRequests)
}

// readPreferringFiles is read. It never fails for having looked at a newer root, since it can go on with the one that it has.
func (c *cursor) readPreferringFiles(ctx context.Context) error {
	for {
		err := c.read(ctx)
		if !errors.Is(err, errMayBeArchived) {
			return err
		}
		if src, err := c.newerSource(ctx); err == nil && src.Root.Through >= c.version {
			c.source = src
		}
		c.skipYielded()
		c.packsUntil = time.Now().Add(packsFor)
	}
}
