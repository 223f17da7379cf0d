package catalog

import (
	"context"
	"maps"
	"path"
	"strings"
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

// RemoveTokens takes out the tokens with these hashes, and any that settings itself lists as revoked. It returns their names.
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
	return names
}

// EndedTokens returns the names of the tokens that earlier has and later lacks. A name may since have passed to another token.
func EndedTokens(earlier, later map[string][]byte) (names []string) {
	for key, value := range earlier {
		if name, ok := strings.CutPrefix(key, asSetting(tokenNamePrefix)); ok && string(later[key]) != string(value) {
			names = append(names, name)
		}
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
}
