package maintain

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// No node may live for a whole grace period. So once a node has left the cluster, marks are also saved
// in the catalog, and a node takes them over when it first has the cluster's jobs.
//
// That deletes nothing sooner. What is garbage by a mark is garbage for good, whoever acts on it, and a
// mark ripens by the catalog's epoch alone. Only a restore can make a mark untrue. It removes them
// all, and the catalog then refuses every node that ran before it. A mark that is lost is only a delay.

// MarkCatalog is what saving marks needs of *catalog.Client.
type MarkCatalog interface {
	Marks(ctx context.Context) ([][]byte, error)
	SaveMark(ctx context.Context, kind string, e, keep table.Epoch, mark []byte) error
}

// maxSavedKeys keeps a saved mark at about 250 KB.
const maxSavedKeys = 2048

// savedMark has either Roots or Packs. It is stored as JSON behind its checksum, since a damaged one would delete live files.
type savedMark struct {
	Epoch table.Epoch             `json:"epoch"`
	Ripe  table.Epoch             `json:"ripe"`
	Roots map[table.ID]markedRoot `json:"roots"`
	Packs map[string]bool         `json:"packs"`
}

func (s savedMark) encode() []byte {
	body, _ := json.Marshal(s) // Its types cannot fail.
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
}

func decodeMark(b []byte) (s savedMark, ok bool) {
	ok = len(b) > 4 && binary.BigEndian.Uint32(b) == crc32.ChecksumIEEE(b[4:]) && json.Unmarshal(b[4:], &s) == nil
	return s, ok
}

// savesMarks spares the catalog the marks of a cluster that no node has ever left.
func (c *collector) savesMarks() bool {
	view, _, active := c.Node.Standing()
	return c.Marks != nil && active && int(view.Issued) > len(view.Members)
}

func (c *collector) save(ctx context.Context, kind string, s savedMark) error {
	return c.Marks.SaveMark(ctx, kind, s.Epoch, c.Limits.GraceEpochs+2*c.listingEpochs(), s.encode())
}

// saveRoots leaves out some tables, at random, if there are too many. Their objects are spared until a later mark.
func (c *collector) saveRoots(ctx context.Context, m mark[map[table.ID]markedRoot]) error {
	if !c.savesMarks() {
		return nil
	}
	some := map[table.ID]markedRoot{}
	for id, root := range m.saw {
		if some[id] = root; len(some) == maxSavedKeys {
			break
		}
	}
	return c.save(ctx, "roots", savedMark{Epoch: m.epoch, Ripe: m.ripe, Roots: some})
}

// takeOver loads the saved marks, before this node takes any of its own.
func (c *collector) takeOver(ctx context.Context) error {
	first := !c.tookOver
	if c.tookOver = true; !first || !c.savesMarks() {
		return nil
	}
	saved, err := c.Marks.Marks(ctx)
	if err != nil {
		return err
	}
	for _, b := range saved {
		switch s, ok := decodeMark(b); {
		case ok && s.Roots != nil:
			c.roots = append(c.roots, mark[map[table.ID]markedRoot]{s.Epoch, s.Ripe, s.Roots})
		case ok && s.Packs != nil:
			c.packs = append(c.packs, mark[map[string]bool]{s.Epoch, s.Ripe, s.Packs})
		}
	}
	return c.markOldPacks(ctx)
}

// markOldPacks takes and saves a mark of the packs that checkpoints have had their time for. It reads
// the tails at once, since this node may not live to wait for more checkpoints.
func (c *collector) markOldPacks(ctx context.Context) error {
	began, snaps, err := c.look(ctx)
	e := began - min(began, c.tailEpochs())
	if err != nil || snaps == nil || e == 0 || !c.packs.due(e, c.Limits.TailEpochs) {
		return err
	}
	ended := began
	for i := range snaps {
		ended = max(ended, snaps[i].Epoch)
	}
	if err := c.markPacks(ctx, newPendingMark(e, snaps), ended); err != nil {
		return err
	}
	m := c.packs[len(c.packs)-1]
	if len(m.saw) > maxSavedKeys {
		return nil // Unlike tables, no pack can be left out.
	}
	return c.save(ctx, "packs", savedMark{Epoch: m.epoch, Ripe: m.ripe, Packs: m.saw})
}

// run steps once an epoch. A node that has the cluster's jobs in its first epoch also steps at once, since it may not see a second.
func (c *collector) run(ctx context.Context) {
	first := time.Now().Add(c.offset("mark"))
	for time.Now().Before(first) && sleep(ctx, min(c.tick(), time.Until(first))) {
		if c.savesMarks() && OwnsClusterJobs(c.Node) {
			c.try("mark", 0, func() error { return c.step(ctx) })
			break
		}
	}
	c.everyEpochFrom(ctx, "mark", time.Until(first), c.step)
}
