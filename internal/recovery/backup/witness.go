package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// The object with a table's last versions may be lost before any part of the log or any marker names it (holes.go).
// Two other kinds of object are stored only after a version could be restored or read, and so are witnesses of such a loss.

// findWitness notes a loss if one of those is of a version that t lacks.
func (r *roller) findWitness(ctx context.Context, t *rolled) error {
	if len(t.losses) > 0 {
		return nil
	}
	restored := max(r.lastRestore(t), r.sources.lastRestoreBy(r.epoch)) // which has dealt with all before it
	for key, size := range t.objects {
		switch version, ok := table.TailSpareVersion(key); {
		case !ok || epochOf(key) < restored:
		case size > 0:
			if err := r.findNeededPacks(ctx, t, key); err != nil {
				return err
			}
		case version > t.reached:
			t.loseEnd("the store has lost the saved tail of which %s is the spare, or else a replay left that spare when it met damage. "+
				"It went up to version %d, and the table ends at version %d", key, version, t.reached)
			return nil
		}
	}
	p := r.published[t.id]
	if p.version <= t.reached || p.epoch < restored {
		return nil
	}
	// Checkpoints and expiries may be read before they are logged, and are no loss. So it goes by the number of rows.
	// A keyed table's head also counts the dead rows that are not yet settled.
	rows, known, err := r.rowsShownBy(ctx, p.key)
	if mayHaveExpired := rows < t.Head.Rows && (t.Root.Retention.Keep != 0 || t.Root.Keyed); known && rows != t.Head.Rows && !mayHaveExpired {
		t.loseEnd("an outside engine was shown version %d with %d rows, but the table ends at version %d with %d", p.version, rows, t.reached, t.Head.Rows)
	}
	return err
}

// findNeededPacks takes the note that a replay has left when it withheld t for a damaged pack.
func (r *roller) findNeededPacks(ctx context.Context, t *rolled, note string) error {
	list, err := store.ReadTwice(ctx, r.store, note, 0, -1)
	if archive.IsDamage(err) {
		list = []byte(note)
	} else if err != nil {
		return err
	}
	lacking := slices.DeleteFunc(strings.Fields(string(list)), func(pack string) bool { return r.scanned.indexed[pack] })
	if t.mended = len(lacking) == 0; !t.mended {
		t.loseEnd("a replay has withheld the table, and any writes after version %d are lost unless you put back %s and the other packs that %s lists",
			t.reached, lacking[0], note)
	}
	return nil
}

// publication is an Iceberg metadata file. No engine can store an object with such a name.
type publication struct {
	key     string
	epoch   table.Epoch
	version uint64
}

// newer returns the publication that a key names if that is later than p, and otherwise p.
func (p publication) newer(key string) publication {
	q := publication{key: key}
	if _, err := fmt.Sscanf(path.Base(key), "%d-%d-", &q.epoch, &q.version); err != nil || !strings.HasSuffix(key, table.IcebergMetadataSuffix) {
		return p
	}
	if (progress{q.epoch, q.version}).compare(progress{p.epoch, p.version}) > 0 {
		return q
	}
	return p
}

// rowsShownBy returns how many rows the last snapshot of a publication has. It reads only what Iceberg's specification defines.
func (r *roller) rowsShownBy(ctx context.Context, key string) (rows int64, known bool, _ error) {
	body, err := store.ReadTwice(ctx, r.store, key, 0, -1)
	if err != nil && !archive.IsDamage(err) {
		return 0, false, err
	}
	var metadata struct {
		Snapshots []struct {
			Summary struct {
				Records int64 `json:"total-records,string"`
				Deletes int64 `json:"total-position-deletes,string"`
			} `json:"summary"`
		} `json:"snapshots"`
	}
	if known = json.Unmarshal(body, &metadata) == nil && len(metadata.Snapshots) > 0; known {
		last := metadata.Snapshots[len(metadata.Snapshots)-1].Summary
		rows = last.Records - last.Deletes
	}
	return rows, known, nil
}
