package catalog

import (
	"context"
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/table"
)

// Each swap lists the objects that it brings in, and the list stays until a rollback marker has followed the swap. The last swap's
// list is not enough to tell a snapshot of the store from the right one, since objects do not land in the order in which they were stored.
//
// A key is one of these prefixes, a group, and the swap's sequence number. Its value has one object on each line.
const (
	landedPrefix      = Prefix + "landed/"
	landedPacksPrefix = landedPrefix + "packs/"
	// The objects under tables' prefixes are apart, so that the writes which go on to pack stores while the main store is down push none out.
	landedObjectsPrefix = landedPrefix + "objects/"
)

// maxLanded bounds the lists while no marker can be recorded. A new list removes those of its kind that are so many swaps of its group older.
const maxLanded = 2048

// Landed is an object, and the revision of the swap that brought it in.
type Landed struct {
	Key  string
	Swap int64
}

// broughtIn returns the packs and the table.SparedObjects of some versions. A pack may come many times.
func broughtIn(versions []table.Version) (packs, objects []string) {
	for _, v := range versions {
		objects = append(objects, table.SparedObjects(&v.Record.Change, v.Record.Writes)...)
		for i := range v.Record.Writes {
			if object := v.Record.Writes[i].File.Object; table.IsPack(object) && (packs == nil || packs[len(packs)-1] != object) {
				packs = append(packs, object)
			}
		}
	}
	return packs, objects
}

// listLanded returns up to four operations that list those of a swap.
func listLanded(s *table.Swap) (ops []*pb.RequestOp) {
	packs, objects := broughtIn(s.Versions)
	objects = slices.DeleteFunc(objects, func(key string) bool { return mayBeCollected(key, s.Oldest) })
	list := func(prefix string, keys []string) {
		if len(keys) == 0 {
			return
		}
		slices.Sort(keys)
		ofGroup, sequence := prefix+string(number(uint64(s.Group))), s.Head().Sequence
		ops = append(ops, put(ofGroup+string(number(sequence)), []byte(strings.Join(slices.Compact(keys), "\n"))))
		if sequence > maxLanded {
			ops = append(ops, remove(ofGroup, ofGroup+string(number(sequence-maxLanded))))
		}
	}
	list(landedPacksPrefix, packs)
	list(landedObjectsPrefix, objects)
	return ops
}

// mayBeCollected is for a removal's marker, which alone can land long after its epoch has closed, as when its node has been paused.
// Garbage collection keeps it and its spare for over table.NameEpochs. After that, the right store may have neither.
func mayBeCollected(object string, oldest table.Epoch) bool {
	epoch, _ := table.EpochOf(object)
	return epoch+table.NameEpochs <= oldest
}

// decodeLanded returns each object once, with the first swap that lists it.
func decodeLanded(lists []*mvccpb.KeyValue) (landed []Landed) {
	at := map[string]int{}
	for _, kv := range lists {
		for key := range strings.SplitSeq(string(kv.Value), "\n") {
			if i, seen := at[key]; seen {
				landed[i].Swap = min(landed[i].Swap, kv.ModRevision)
			} else {
				at[key], landed = len(landed), append(landed, Landed{key, kv.ModRevision})
			}
		}
	}
	return landed
}

// ForgetLanded removes the lists of the swaps up to the revision of a marker that has been recorded. While trims are put off, it leaves them for the next.
func (c *Client) ForgetLanded(ctx context.Context, revision int64) error {
	if c.TrimDelay() > 0 {
		return nil
	}
	lists := getAll(landedPrefix)
	lists.GetRequestRange().KeysOnly = true
	resp, err := c.do(ctx, lists)
	if err != nil {
		return err
	}
	removals := map[string]*pb.RequestOp{} // one for each kind and group, whose keys sort as their swaps do
	for _, kv := range found(resp, 0) {
		if ofGroup := string(kv.Key[:len(kv.Key)-8]); kv.ModRevision <= revision {
			removals[ofGroup] = remove(ofGroup, string(kv.Key)+"\x00")
		}
	}
	if len(removals) > 0 {
		_, err = c.do(ctx, slices.Collect(maps.Values(removals))...)
	}
	return err
}
