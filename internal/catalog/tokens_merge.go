package catalog

import (
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	forms "github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// These work on settings as Client.Settings returns them, for a restore.

func asSetting(key string) string { return strings.TrimPrefix(key, settingPrefix) }

// AddOlderSettings gives settings the tokens and namespaces that only older has. A token whose name has passed to another is left out.
func AddOlderSettings(settings, older map[string][]byte) {
	page := asSetting(tokenPageKey)
	if string(older[page]) > string(settings[page]) {
		settings[page] = older[page]
	}
	for key, value := range older {
		switch _, has := settings[key]; {
		case has:
		case strings.HasPrefix(key, asSetting(tokenNamePrefix)) && len(value) > hashDigits:
			record := asSetting(tokenRecordPrefix) + string(value[hashDigits:])
			settings[key], settings[record] = value, older[record]
		case strings.HasPrefix(key, asSetting(revocationPrefix)), strings.HasPrefix(key, asSetting(declaredPrefix)):
			settings[key] = value
		}
	}
}

// Revocations returns the hashes of the tokens that the catalog still lists as revoked.
func (c *Client) Revocations(ctx context.Context) (hashes []string, _ error) {
	keys, err := c.Settings(ctx, asSetting(revocationPrefix))
	for key := range keys {
		if rest := key[len(asSetting(revocationPrefix)):]; len(rest) > pageDigits {
			hashes = append(hashes, rest[pageDigits:])
		}
	}
	return hashes, err
}

// RemoveTokens takes out the tokens with these hashes, and any that settings itself lists as revoked. It returns the names of the single ones.
func RemoveTokens(settings map[string][]byte, hashes map[string]bool) (names []string) {
	hashes = maps.Clone(hashes)
	for key := range settings {
		if rest, ok := strings.CutPrefix(key, asSetting(revocationPrefix)); ok && len(rest) > pageDigits {
			hashes[rest[pageDigits:]] = true
		}
	}
	for key, value := range settings {
		if name, ok := strings.CutPrefix(key, asSetting(tokenNamePrefix)); ok && len(value) > hashDigits && hashes[string(value[:hashDigits])] {
			delete(settings, key)
			delete(settings, asSetting(tokenRecordPrefix)+string(value[hashDigits:]))
			names = append(names, name)
		}
	}
	places := batchPlaces(settings)
	for hash := range hashes {
		if place, ok := places[hash[:min(len(hash), BatchIDDigits)]]; ok && hash == HashOfBatch(place) {
			delete(settings, asSetting(tokenBatchPrefix)+place)
		} else if ok {
			settings[asSetting(tombstoneKey(hash))] = nil
		}
	}
	removeIdleTombstones(settings)
	return names
}

// batchPlaces returns them by the batches' ids.
func batchPlaces(settings map[string][]byte) map[string]string {
	places := map[string]string{}
	for key := range settings {
		if place, ok := strings.CutPrefix(key, asSetting(tokenBatchPrefix)); ok {
			places[BatchID(place)] = place
		}
	}
	return places
}

func removeIdleTombstones(settings map[string][]byte) {
	places := batchPlaces(settings)
	maps.DeleteFunc(settings, func(key string, _ []byte) bool {
		digits, ok := strings.CutPrefix(key, asSetting(tombstonePrefix))
		return ok && places[digits[:max(len(digits)-indexDigits, 0)]] == ""
	})
}

// EndedTokens returns the names of the tokens that earlier has and later lacks. A name may since have passed to another token.
func EndedTokens(earlier, later map[string][]byte) (names []string) {
	for key, value := range earlier {
		if name, ok := strings.CutPrefix(key, asSetting(tokenNamePrefix)); ok && string(later[key]) != string(value) {
			names = append(names, name)
		}
	}
	for id, place := range batchPlaces(earlier) {
		key := asSetting(tokenBatchPrefix) + place
		kept := namesInBatch(later[key])
		for i, name := range namesInBatch(earlier[key]) {
			tombstone := fmt.Sprintf("%s%s%0*x", asSetting(tombstonePrefix), id, indexDigits, i)
			_, before := earlier[tombstone]
			_, revoked := later[tombstone]
			ended := revoked || kept[i] == ""
			if ended && !before {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}

// namesInBatch returns them by the tokens' indexes. A damaged record has none.
func namesInBatch(record []byte) map[uint32]string {
	names := map[uint32]string{}
	batch, _ := table.Unmarshal(record, func(p *forms.TokenBatch) (*forms.TokenBatch, error) { return p, nil })
	for i, line := range slices.Collect(strings.Lines(batch.GetLines())) {
		index := uint32(i)
		if i < len(batch.Indexes) {
			index = batch.Indexes[i]
		}
		names[index], _, _ = strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
	}
	return names
}

// mendTokens removes each token that has only one of its two keys. A record whose name has passed on would work, and could not be revoked.
func mendTokens(settings map[string][]byte) {
	names, records := asSetting(tokenNamePrefix), asSetting(tokenRecordPrefix)
	placeOf := func(entry []byte) string { return string(entry[min(len(entry), hashDigits):]) }
	maps.DeleteFunc(settings, func(key string, value []byte) bool {
		if place, ok := strings.CutPrefix(key, records); ok {
			return placeOf(settings[names+path.Base(place)]) != place
		}
		return strings.HasPrefix(key, names) && settings[records+placeOf(value)] == nil
	})
	removeIdleTombstones(settings)
	// A log that is not signed may have cost the page's number. Nodes need it to be past all that has been filed.
	for key := range settings {
		for _, prefix := range []string{records, asSetting(tokenBatchPrefix)} {
			place, ok := strings.CutPrefix(key, prefix)
			if !ok || len(place) < pageDigits {
				continue
			}
			page, _ := strconv.ParseUint(place[:pageDigits], 10, 64)
			if prefix != records {
				page++
			}
			if least := pageValue(page); string(least) > string(settings[asSetting(tokenPageKey)]) {
				settings[asSetting(tokenPageKey)] = least
			}
		}
	}
}
