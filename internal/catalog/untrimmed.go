package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// DamagedVersions is the versions of a table whose records are damaged or missing, newest first.
type DamagedVersions []uint64

func (v DamagedVersions) Error() string {
	return fmt.Sprintf("%d of its versions are damaged or missing, the newest being %d", len(v), v[0])
}

// maxDamagedVersions bounds that list, since a damaged key can name any version.
const maxDamagedVersions = 4096

// Untrimmed returns the records that the catalog still has of a table which is unreadable, newest first. They include its tail.
// If it fails with DamagedVersions, it still returns all the others.
func (c *Client) Untrimmed(ctx context.Context, id table.ID) (records []table.Record, _ error) {
	resp, err := c.do(ctx, andPosition(getRecords(id, NoTail, 0, pageKeys), getRoot(id))...)
	if err != nil {
		return nil, err
	}
	what, read := fmt.Sprint("table ", id), readOf(tail.Want{Table: id}, found(resp, 0))
	root, rootErr := decodeRoot(id, found(resp, 1))
	if err = c.addPages(ctx, read, resp, 0, found(resp, 1)); err == nil {
		err = c.complete(ctx, c.positionIn(resp), false, read)
	}
	if err := cmp.Or(err, read.lost); err != nil {
		return nil, err
	}
	stored := read.records
	var newest, archived uint64
	if n := len(stored); n > 0 {
		newest, archived = stored[0].Version, stored[n-1].Version-1
	}
	if rootErr == nil {
		archived = root.Through
	}
	var lacking DamagedVersions
	for version := newest; version > archived && len(lacking) <= maxDamagedVersions; version-- {
		var record table.Record
		if len(stored) > 0 && stored[0].Version == version {
			record, err = table.Unmarshal(stored[0].Record, table.RecordFromProto)
			stored = stored[1:]
		}
		if err != nil || record.Version != version {
			lacking = append(lacking, version)
		} else {
			records = append(records, record)
		}
	}
	switch {
	case len(lacking) > maxDamagedVersions, lacking == nil && !errors.Is(rootErr, ErrUnreadable):
		return nil, damaged(what, errors.New("it is not clear which versions are damaged or missing"))
	case lacking != nil:
		return records, damaged(what, lacking)
	}
	return records, nil
}
