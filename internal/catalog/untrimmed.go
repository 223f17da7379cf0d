package catalog

import (
	"context"
	"errors"
	"fmt"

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
	resp, err := c.do(ctx, getRecords(id, NoTail, 0, pageRecords), getRoot(id))
	if err != nil {
		return nil, err
	}
	what := fmt.Sprint("table ", id)
	root, rootErr := decodeRoot(id, found(resp, 1))
	stored, err := c.allPages(ctx, resp, 0, found(resp, 1), id, 0)
	if err != nil {
		return nil, err
	}
	var newest, archived uint64
	if n := len(stored); n > 0 {
		newest, archived = versionOf(stored[0]), versionOf(stored[n-1])-1
	}
	if rootErr == nil {
		archived = root.Through
	}
	var lacking DamagedVersions
	for version := newest; version > archived && len(lacking) <= maxDamagedVersions; version-- {
		var record table.Record
		if len(stored) > 0 && versionOf(stored[0]) == version {
			record, err = table.Unmarshal(stored[0].Value, table.RecordFromProto)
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
