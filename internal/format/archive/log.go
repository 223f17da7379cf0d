package archive

import (
	"context"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// ReadLog reads the part of the version log that an object has from an offset on. It returns an empty one if that is lost or damaged.
func ReadLog(ctx context.Context, objects store.Store, key string, offset, size int64) (log table.Log, _ error) {
	if size <= offset {
		return log, nil
	}
	log, err := store.Read(ctx, objects, key, offset, size-offset, table.ParseLog)
	if IsDamage(err) {
		return table.Log{}, nil
	}
	return log, err
}
