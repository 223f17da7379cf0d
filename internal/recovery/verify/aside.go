package verify

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// SetAside fails if copies that a restore has made are older than the deadline for erasure. Nodes leave those of earlier releases alone.
func SetAside(ctx context.Context, s store.Store, eraseWithin time.Duration) error {
	for o, err := range s.List(ctx, table.SetAsidePrefix, "") {
		if err != nil {
			return err
		}
		if o.Age > eraseWithin {
			folder, _, _ := strings.Cut(strings.TrimPrefix(o.Key, table.SetAsidePrefix), "/")
			return fmt.Errorf("%s%s/ in the store is older than --erase-within, and may hold deleted values: delete that folder", table.SetAsidePrefix, folder)
		}
	}
	return nil
}
