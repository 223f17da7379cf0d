package scan

import (
	"context"
	"fmt"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// Each read may hold a few megabytes whatever the others do. Anything larger, such as a long
// value, has to fit in memory that the whole node shares, and waits its turn for it.
const (
	// largeFetch is the size above which a read's stored bytes count against fetchedBytes.
	largeFetch   = 4 << 20
	fetchedBytes = 64 << 20
	decodedBytes = 96 << 20
	// A footer over largeFooter counts against footerBytes, at what it takes once it is parsed.
	largeFooter, parsedFooterRatio = 256 << 10, 12
	footerBytes                    = 128 << 20
	// Compactions have room of their own. If stalled readers could hold up checkpoints, the table's
	// writes would be refused in the end. A compaction takes several times what it decodes.
	compactedBytes = 32 << 20
	// A compaction that holds more than largeCompaction throughout, as one of a wide table does, counts against wideBytes.
	largeCompaction, wideBytes = 48 << 20, 384 << 20
	// roomWait is how long a read waits behind others. Those that are stalled give way to it.
	roomWait = 30 * time.Second
)

var errNoRoom = fmt.Errorf("%w: other reads of large rows hold all the memory that it has for them", table.ErrBusy)

func newRoom(bytes int64) *limit.Limit { return limit.New(bytes, roomWait, errNoRoom) }

// reservation is the memory that one piece of work has taken from a room, when it can only guess how much it will need.
type reservation struct {
	bytes, most int
	take        func(context.Context, int64) (release func(), _ error)
	// hurried has ended, so a take with it does not wait.
	hurried  context.Context
	releases []func()
}

// freeRoom is what any read may hold.
func freeRoom() *reservation { return &reservation{bytes: largeFetch, most: largeFetch} }

// await waits for so many bytes in all. It first gives back what it has, or two could wait for each other.
func (r *reservation) await(ctx context.Context, bytes int) error {
	r.release()
	hurried, end := context.WithCancel(ctx)
	end()
	r.hurried = hurried
	return r.add(ctx, min(bytes, r.most))
}

// covers reports whether r has more than so many bytes. It takes more, if that is free at once.
func (r *reservation) covers(bytes int) bool {
	return bytes < r.bytes || bytes < r.most && r.add(r.hurried, min(bytes+bytes/2, r.most)-r.bytes) == nil
}

func (r *reservation) add(ctx context.Context, bytes int) error {
	release, err := r.take(ctx, int64(bytes))
	if err == nil {
		r.bytes, r.releases = r.bytes+bytes, append(r.releases, release)
	}
	return err
}

func (r *reservation) release() {
	for _, release := range r.releases {
		release()
	}
	r.bytes, r.releases = 0, nil
}
