package maintain

import (
	"context"

	"github.com/turntable-db/turntable/internal/store"
)

// Live copies, sorted copies and lookup indexes only make reads faster, and only erasure frees a copy.
// A renewal frees nothing while a published snapshot has its input. So none of them may take the room that erasure needs.

// affordable returns the first copies, as far as they leave so much room for writes. A copy that failed instead
// would make its lane back off, and erasure uses that lane too.
func (m *Maintainer) affordable(copies []*compaction, spare int64) []*compaction {
	room := store.Room(m.Store)
	for i, c := range copies {
		if room -= c.files()[0].Size; room < spare {
			return copies[:i]
		}
	}
	return copies
}

// withPurpose has the store keep c out of its reserve if c is optional, since many tables may have counted on the same room.
func (c *compaction) withPurpose(ctx context.Context) context.Context {
	newIndex := c.index != nil && !c.erases
	if c.live || c.sorts || c.renews || newIndex {
		return store.WithPurpose(ctx, store.Optional)
	}
	return ctx
}
