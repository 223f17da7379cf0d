package catalog

import (
	"bytes"
	"context"
	"crypto/rand"
	"iter"
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	forms "github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// This file is what the settings log needs of the catalog. Package settingslog has the rules.

const (
	// unloggedPrefix holds a copy of each change that the store may not have yet. The keys' revisions order them.
	unloggedPrefix = Prefix + "settings-unlogged/"
	// settingsLoggedKey holds the revision of the last change that the store has. Neither key outlives a restore.
	settingsLoggedKey = Prefix + "settings-logged"
)

// loggedPrefixes start the keys that the log carries. It need not know what they mean.
var loggedPrefixes = []string{
	tokenPageKey, tokenNamePrefix, tokenRecordPrefix, namespacePrefix, declaredPrefix, topicPrefix,
	groupsKey, raisedGroupsKey, settingPrefix + timingSetting, settingPrefix + calendarSetting,
	tombstonePrefix, tokenBatchPrefix, settingPrefix + ProducerKeySetting, settingPrefix + SealedGraveKeySetting, erasedEndPrefix,
	settingPrefix + graveKeyLostSetting,
}

func isLogged(key string) bool {
	return slices.ContainsFunc(loggedPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

// andLog adds to a transaction's operations a copy of what they do to logged keys, which they must remove one by one.
func andLog(operations ...*pb.RequestOp) []*pb.RequestOp {
	change := new(forms.SettingsLog)
	for _, op := range operations {
		if p := op.GetRequestPut(); isLogged(string(p.GetKey())) {
			change.Entries = append(change.Entries, &forms.SettingsLog_Entry{Key: p.Key[len(Prefix):], Value: p.Value})
		} else if r := op.GetRequestDeleteRange(); isLogged(string(r.GetKey())) {
			change.Entries = append(change.Entries, &forms.SettingsLog_Entry{Key: r.Key[len(Prefix):], Removed: true})
		}
	}
	return append(slices.Clip(operations), putChange(), &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{
		Compare: []*pb.Compare{is(formatReachedKey(table.FormatHistories), nil)},
		Failure: []*pb.RequestOp{put(unloggedPrefix+rand.Text(), table.Marshal(change))},
	}}})
}

// TouchSettings logs a change that does nothing.
func (c *Client) TouchSettings(ctx context.Context) error {
	_, err := c.do(ctx, andLog()...)
	return err
}

// Unlogged is the oldest changes that the store may lack.
type Unlogged struct {
	Cluster string
	// Off says that the cluster's format has no settings log.
	Off        bool
	RestoredIn table.Epoch // that of the last restore, or 0
	// The log is whole up to the revision After. The changes were made from First to Last, and read at Now. Without any, First is above Now.
	After, First, Last, Now int64
	// Changes is in the stored form, in which several can be joined end to end.
	Changes []byte

	keys []string
}

// Unlogged reads them.
func (c *Client) Unlogged(ctx context.Context) (Unlogged, error) {
	oldest := getAll(unloggedPrefix)
	r := oldest.GetRequestRange()
	r.SortTarget, r.SortOrder, r.Limit = pb.RangeRequest_MOD, pb.RangeRequest_ASCEND, maxLoadOperations
	// With changeKey the node remembers how far it has seen, and starts afresh if the catalog forgets that.
	resp, err := c.do(ctx, oldest, get(settingsLoggedKey), get(restoreKey), get(clusterKey), get(formatReachedKey(table.FormatHistories)), get(changeKey))
	if err != nil {
		return Unlogged{}, err
	}
	u := Unlogged{
		After: int64(numberAtEnd(valueOf(resp, 1))), First: resp.Header.Revision + 1, Now: resp.Header.Revision,
		RestoredIn: epochOfRestore(valueOf(resp, 2)), Cluster: string(valueOf(resp, 3)), Off: len(found(resp, 4)) == 0,
	}
	for _, kv := range found(resp, 0) {
		u.First, u.Last = min(u.First, kv.ModRevision), kv.ModRevision
		u.Changes, u.keys = append(u.Changes, kv.Value...), append(u.keys, string(kv.Key))
	}
	return u, nil
}

// MarkLogged says that the store has some changes. It reports false, and does nothing, if another node has logged any since they were read.
func (c *Client) MarkLogged(ctx context.Context, u Unlogged) (bool, error) {
	var was []byte
	if u.After != 0 {
		was = number(uint64(u.After))
	}
	req := swapOf(settingsLoggedKey, was, number(uint64(u.Last)))
	for _, key := range u.keys {
		req.Success = append(req.Success, remove(key, ""))
	}
	resp, err := c.retry(ctx, req)
	return err == nil && resp.Succeeded, err
}

// AllLogged yields changes that put every logged key, a page at a time. Each page is of another moment.
func (c *Client) AllLogged(ctx context.Context) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for _, prefix := range loggedPrefixes {
			for next, more := prefix, true; more; {
				read := getRange(next, endOf(prefix))
				read.GetRequestRange().Limit = tokensPerRead
				resp, err := c.do(ctx, read, get(changeKey))
				if err != nil {
					yield(nil, err)
					return
				}
				page := new(forms.SettingsLog)
				for _, kv := range found(resp, 0) {
					next, page.Entries = string(kv.Key)+"\x00", append(page.Entries, &forms.SettingsLog_Entry{Key: kv.Key[len(Prefix):], Value: kv.Value})
				}
				if more = resp.Responses[0].GetResponseRange().More; !yield(table.Marshal(page), nil) {
					return
				}
			}
		}
	}
}

// Logged holds the values of the logged keys, for a restore.
type Logged map[string][]byte

// Apply makes some changes. With onlyRemovals it passes over those that put a key.
// A tombstone takes a token away, so it is always put, and goes only once its batch has (mendTokens).
func (l Logged) Apply(changes []byte, onlyRemovals bool) error {
	entries, err := table.Unmarshal(changes, func(p *forms.SettingsLog) ([]*forms.SettingsLog_Entry, error) { return p.Entries, nil })
	for _, e := range entries {
		if key := Prefix + string(e.Key); strings.HasPrefix(key, tombstonePrefix) {
			l[key] = nil
		} else if e.Removed {
			delete(l, key)
		} else if !onlyRemovals && isLogged(key) {
			l[key] = e.Value
		}
	}
	return err
}

// KeepOnly removes the keys that other lacks, or has with another value. It keeps the tombstones of both.
// A batch that has shrunk stays as it was, since the tokens that it has lost have expired or have tombstones.
func (l Logged) KeepOnly(other Logged) {
	maps.DeleteFunc(l, func(key string, value []byte) bool {
		same, has := other[key]
		alike := has && (bytes.Equal(same, value) || strings.HasPrefix(key, tokenBatchPrefix))
		return !alike && !strings.HasPrefix(key, tombstonePrefix)
	})
	for key := range other {
		if strings.HasPrefix(key, tombstonePrefix) {
			l[key] = nil
		}
	}
}

// RemoveAllTokens leaves the other keys.
func (l Logged) RemoveAllTokens() {
	maps.DeleteFunc(l, func(key string, _ []byte) bool { return strings.HasPrefix(key, tokenPrefix) })
}

// Logged returns what the log would have of the contents.
func (all *Contents) Logged() Logged {
	l := Logged{}
	if all.Groups != 0 {
		l[groupsKey] = number(uint64(all.Groups))
	}
	for key, value := range all.Settings {
		l[settingPrefix+key] = value
	}
	for _, trace := range all.Traces {
		l[Prefix+trace] = nil
	}
	maps.DeleteFunc(l, func(key string, _ []byte) bool { return !isLogged(key) })
	return l
}

// SetLogged replaces that.
func (all *Contents) SetLogged(l Logged) {
	maps.DeleteFunc(all.Settings, func(key string, _ []byte) bool { return isLogged(settingPrefix + key) })
	all.Traces = slices.DeleteFunc(all.Traces, func(trace string) bool { return isLogged(Prefix + trace) })
	for key, value := range l {
		if setting, ok := strings.CutPrefix(key, settingPrefix); ok {
			all.Settings[setting] = value
		} else if key == groupsKey {
			all.Groups = int(numberAtEnd(value))
		} else {
			all.Traces = append(all.Traces, key[len(Prefix):])
		}
	}
	mendTokens(all.Settings)
}
