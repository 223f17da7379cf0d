package catalog

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// maxFormer bounds the notes of names that tables have given up. The oldest makes room, and leaves a mark: see Forgotten.
const maxFormer = 4096

// everyName stands for all names. A restore notes the table 0 under it, for the versions that it has
// lost: like a former table, they may have had a part of any stream.
const everyName = ""

func putFormer(name string, id table.ID, epoch table.Epoch) *pb.RequestOp {
	return put(noteKey(formerPrefix, name, id, epoch), nil)
}

func noteKey(prefix, name string, id table.ID, epoch table.Epoch) string {
	return prefix + name + "/" + string(number(uint64(id))) + string(number(uint64(epoch)))
}

func endOfNote(key []byte) (table.ID, table.Epoch) {
	return table.ID(numberAtEnd(key[:len(key)-8])), table.Epoch(numberAtEnd(key))
}

// NoteFormerTable notes that a table is about to give up a canonical name, by a change of this epoch.
// It comes before the change, so that it is never missing. It does no harm if the change then fails.
func (c *Client) NoteFormerTable(ctx context.Context, name string, id table.ID, epoch table.Epoch) error {
	oldest := getAll(formerPrefix)
	q := oldest.GetRequestRange()
	// Taking two lets the count fall again after notes that raced each other.
	q.KeysOnly, q.Limit, q.SortTarget, q.SortOrder = true, 2, pb.RangeRequest_MOD, pb.RangeRequest_ASCEND
	resp, err := c.do(ctx, append([]*pb.RequestOp{putFormer(name, id, epoch), oldest}, logNamespaceOf(name)...)...)
	if err != nil || resp.Responses[1].GetResponseRange().Count <= maxFormer {
		return err
	}
	for _, kv := range found(resp, 1) {
		if err := c.forget(ctx, kv.Key); err != nil {
			return err
		}
	}
	return nil
}

// forget replaces a note with a mark. If another node changes that mark meanwhile, the note stays for a later call.
func (c *Client) forget(ctx context.Context, note []byte) error {
	name, _, _ := strings.Cut(string(note[len(formerPrefix):]), "/")
	req := &pb.TxnRequest{Success: []*pb.RequestOp{remove(string(note), "")}}
	if name != everyName {
		group, names := forgottenGroup(name), setOf(name)
		resp, err := c.do(ctx, getAll(group))
		if err != nil {
			return err
		}
		for _, kv := range found(resp, 0) {
			names = names.with(kv.Value)
		}
		mark := forgottenKey(name, Forgotten{table.Epoch(numberAtEnd(note)), time.Now()})
		req.Compare = []*pb.Compare{unchangedSince(resp.Header.Revision, group, endOf(group))}
		req.Success = append(req.Success, remove(group, mark), put(mark, names))
	}
	_, err := c.retry(ctx, req)
	return err
}

// Forgotten stands for the notes that have made room, of one name and of those that share its hash. It is zero if there are none.
// A restore also leaves one for all names, if it cannot tell which ones a table has had.
type Forgotten struct {
	Epoch table.Epoch `json:"epoch"` // of the newest
	At    time.Time   `json:"at"`    // when that was removed, by the clock of the node that did it
}

func (f Forgotten) with(g Forgotten) Forgotten {
	if f.Epoch = max(f.Epoch, g.Epoch); g.At.After(f.At) {
		f.At = g.At
	}
	return f
}

func forgottenGroup(name string) string {
	if name == everyName {
		return forgottenPrefix + "/"
	}
	return fmt.Sprintf("%s%03x/", forgottenPrefix, table.Checksum([]byte(name))%maxFormer)
}

// forgottenKey has all in the key, so that a late copy of a request cannot replace a newer mark.
func forgottenKey(name string, f Forgotten) string {
	return forgottenGroup(name) + string(number(uint64(f.Epoch))) + string(number(uint64(f.At.UnixMilli())))
}

// Tenures is what is known of the tables that have had a name.
type Tenures struct {
	Tables    map[table.ID]table.Epoch `json:"tables,omitempty"` // see FormerTables
	Forgotten Forgotten                `json:"forgotten,omitzero"`
	// Evicted says that Forgotten is for notes of this name, and not only a restore's mark for all names.
	Evicted bool `json:"-"`
}

// With returns what t and u know together, in a map of its own.
func (t Tenures) With(u Tenures) Tenures {
	both := Tenures{map[table.ID]table.Epoch{}, t.Forgotten.with(u.Forgotten), t.Evicted || u.Evicted}
	maps.Copy(both.Tables, t.Tables)
	for id, epoch := range u.Tables {
		both.Tables[id] = max(both.Tables[id], epoch)
	}
	return both
}

// Newest removes all but so many tables from t's map, and leaves a mark for them.
func (t Tenures) Newest(count int) Tenures {
	oldestFirst := slices.SortedFunc(maps.Keys(t.Tables), func(a, b table.ID) int { return cmp.Compare(t.Tables[a], t.Tables[b]) })
	for _, id := range oldestFirst[:max(len(oldestFirst)-count, 0)] {
		t.Forgotten = t.Forgotten.with(Forgotten{t.Tables[id], time.Now()})
		delete(t.Tables, id)
	}
	return t
}

// FormerTables returns the tables that were noted for a name, each with its newest epoch.
func (c *Client) FormerTables(ctx context.Context, name string) (map[table.ID]table.Epoch, error) {
	t, err := c.Tenures(ctx, name)
	return t.Tables, err
}

// Tenures is FormerTables, and says what that may lack.
func (c *Client) Tenures(ctx context.Context, name string) (Tenures, error) {
	all, err := c.TenuresOf(ctx, []string{name})
	if err != nil {
		return Tenures{}, err
	}
	return all[0], nil
}

// TenuresOf is Tenures for up to 62 names.
func (c *Client) TenuresOf(ctx context.Context, names []string) ([]Tenures, error) {
	var operations []*pb.RequestOp
	for _, name := range append([]string{everyName}, names...) {
		operations = append(operations, getAll(formerPrefix+name+"/"), getAll(forgottenGroup(name)))
	}
	resp, err := c.do(ctx, operations...)
	if err != nil {
		return nil, err
	}
	var doubted []string
	for i, name := range names {
		if slices.ContainsFunc(found(resp, 3+2*i), lacksNameSet) {
			doubted = append(doubted, name)
		}
	}
	sole, err := c.soleOf(ctx, doubted)
	if err != nil {
		return nil, err
	}
	all := make([]Tenures, len(names))
	for i := range all {
		t := &all[i]
		marks := found(resp, 1)
		if !slices.Contains(sole, names[i]) {
			marks = slices.Concat(found(resp, 3+2*i), marks)
		}
		for _, kv := range marks {
			if !nameSet(kv.Value).mayHave(names[i]) {
				continue
			}
			t.Evicted = t.Evicted || strings.HasPrefix(string(kv.Key), forgottenGroup(names[i]))
			t.Forgotten = t.Forgotten.with(Forgotten{table.Epoch(numberAtEnd(kv.Key[:len(kv.Key)-8])), time.UnixMilli(int64(numberAtEnd(kv.Key)))})
		}
		t.Tables = map[table.ID]table.Epoch{}
		for _, kv := range slices.Concat(found(resp, 2+2*i), found(resp, 0)) { // in order of id, and then of epoch
			id, epoch := endOfNote(kv.Key)
			t.Tables[id] = epoch
		}
	}
	return all, nil
}
