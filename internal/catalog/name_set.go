package catalog

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"slices"
)

// nameSet is a Bloom filter of the names that a mark stands for (see Forgotten). It is the mark's value.
// A mark without a value, such as an earlier release's, stands for all names.
type nameSet []byte

const nameSetBytes, nameSetHashes = 256, 4

func setOf(name string) nameSet {
	set, sum := make(nameSet, nameSetBytes), sha256.Sum256([]byte(name))
	for i := range nameSetHashes {
		set[sum[2*i]] |= 1 << (sum[2*i+1] % 8)
	}
	return set
}

func (s nameSet) with(other nameSet) nameSet {
	if len(s) != nameSetBytes || len(other) != nameSetBytes {
		return nil
	}
	both := make(nameSet, nameSetBytes)
	for i := range both {
		both[i] = s[i] | other[i]
	}
	return both
}

func (s nameSet) mayHave(name string) bool {
	return len(s) != nameSetBytes || bytes.Equal(s, s.with(setOf(name)))
}

// nameSetSettings start the settings in which a backup has those values, since its traces are only keys. No catalog has them.
const nameSetSettings = "forgotten-names/"

func nameSetSetting(mark string) string { return nameSetSettings + hex.EncodeToString([]byte(mark)) }

// AddNameSets adds them to a backup's settings.
func (c *Client) AddNameSets(ctx context.Context, settings map[string][]byte) error {
	resp, err := c.do(ctx, getAll(forgottenPrefix))
	if err != nil {
		return err
	}
	for _, kv := range found(resp, 0) {
		if len(kv.Value) > 0 {
			settings[nameSetSetting(string(kv.Key))] = kv.Value
		}
	}
	return nil
}

// AddOlderTraces adds those of an older backup, whose settings have the names of its marks.
func (all *Contents) AddOlderTraces(traces []string, settings map[string][]byte) {
	present := map[string]bool{}
	for _, trace := range all.Traces {
		present[trace] = true
	}
	for _, trace := range traces {
		if key := nameSetSetting(Prefix + trace); !present[trace] && settings[key] != nil {
			all.Settings[key] = settings[key]
		}
	}
	all.Traces = slices.Concat(traces, all.Traces)
}
