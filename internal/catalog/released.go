package catalog

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A restore finds the changes that came after its backup in the store, and makes their notes anew with these functions.

// Release says that a table has given up a name, by a change of this epoch or an earlier one.
// The empty name means that it is not known which. Such a release must have a time that it came before.
type Release struct {
	Name  string
	Table table.ID
	Epoch table.Epoch
	At    time.Time
}

// Releases returns those that are noted of one table.
func (c *Client) Releases(ctx context.Context, id table.ID) (releases []Release, _ error) {
	resp, err := c.do(ctx, getAll(formerPrefix))
	if err != nil {
		return nil, err
	}
	for _, kv := range found(resp, 0) {
		if noted, epoch := endOfNote(kv.Key); noted == id {
			name, _, _ := strings.Cut(string(kv.Key[len(formerPrefix):]), "/")
			releases = append(releases, Release{Name: name, Table: id, Epoch: epoch})
		}
	}
	return releases, nil
}

// HasRelease reports whether traces, as Client.Traces returns them, have the note of a name that a table has given up.
func HasRelease(traces []string, id table.ID) bool {
	return slices.ContainsFunc(traces, func(trace string) bool {
		if !strings.HasPrefix(trace, formerPrefix[len(Prefix):]) {
			return false
		}
		noted, _ := endOfNote([]byte(trace))
		return noted == id
	})
}

// HasAllReleases reports whether no note has been forgotten. If so, an earlier call of Releases has left none out.
func (c *Client) HasAllReleases(ctx context.Context) (bool, error) {
	marks := getAll(forgottenPrefix)
	marks.GetRequestRange().CountOnly = true
	resp, err := c.do(ctx, marks)
	return err == nil && resp.Responses[0].GetResponseRange().Count == 0, err
}

// AddReleases adds to all.Traces the notes of some releases. It needs all.Tables and all.Epoch.
func (all *Contents) AddReleases(releases []Release) {
	add := func(key string) { all.Traces = append(all.Traces, strings.TrimPrefix(key, Prefix)) }
	slices.SortFunc(releases, func(a, b Release) int { return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Table, b.Table)) })
	passedOn := map[string]bool{}
	for _, r := range releases {
		passedOn[solePrefix+r.Name] = true
	}
	all.Traces = slices.DeleteFunc(all.Traces, func(trace string) bool { return passedOn[Prefix+trace] })
	marks, found := map[string]Forgotten{}, map[table.ID]bool{}
	for i, r := range releases {
		if found[r.Table] = true; r.Name != everyName && i >= len(releases)-maxFormer {
			add(noteKey(formerPrefix, r.Name, r.Table, r.Epoch))
			continue
		}
		marks[r.Name] = marks[r.Name].with(Forgotten{r.Epoch, cmp.Or(r.At, time.Now())})
	}
	for name, mark := range marks {
		key := forgottenKey(name, mark)
		if add(key); name != everyName && all.Settings != nil {
			names := setOf(name)
			if others, shared := all.Settings[nameSetSetting(key)]; shared {
				names = names.with(others)
			}
			all.Settings[nameSetSetting(key)] = names
		}
	}

	// Only the catalog knew in which order the tables of one name were dropped within an epoch.
	type drop struct {
		name  string
		epoch table.Epoch
	}
	alike := map[drop][]table.ID{}
	for _, t := range all.Tables {
		if d := (drop{t.Root.Name, t.Root.Dropped}); d.epoch != 0 {
			alike[d] = append(alike[d], t.ID)
		}
	}
	for d, ids := range alike {
		if len(ids) > 1 && slices.ContainsFunc(ids, func(id table.ID) bool { return found[id] }) {
			for _, id := range ids {
				add(noteKey(unorderedPrefix, d.name, id, all.Epoch))
			}
		}
	}
}
