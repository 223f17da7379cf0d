package checkstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

// This file checks listings and deletes, on which garbage collection and restores rest.

// manyKeys is more than one page of a listing, and one batch of deletes.
const manyKeys = 1010

// list gives up on a listing that is longer than any that a trial should see, since it may never end.
func (t *trial) list(ctx context.Context, prefix, after string) (keys []string, _ error) {
	for o, err := range t.s.List(ctx, prefix, after) {
		if err != nil {
			return nil, err
		} else if keys = append(keys, o.Key); len(keys) > 3*manyKeys {
			return nil, fmt.Errorf("the listing of %s does not end", prefix)
		}
	}
	return keys, nil
}

// expectListed takes the keys in order.
func (t *trial) expectListed(ctx context.Context, prefix, after string, want []string, ordered bool) error {
	got, err := t.list(ctx, t.scratch+prefix, after)
	sorted := slices.Sorted(slices.Values(got))
	switch {
	case err != nil:
		return err
	case len(got) != len(want):
		return fmt.Errorf("the listing has %d keys, and should have %d", len(got), len(want))
	case !slices.Equal(sorted, want):
		return errors.New("the listing has other keys than those that were put")
	case ordered && !slices.Equal(got, want):
		return errors.New("the listing is not in the order of its keys' bytes")
	}
	return nil
}

func (t *trial) listAfterWrite(ctx context.Context) (string, error) {
	const size = 123
	var keys []string
	for i := range rounds {
		keys = append(keys, t.key("listed/", i))
		if err := t.s.Put(ctx, keys[i], random(size)); err != nil {
			return "", err
		} else if err := t.expectListed(ctx, "listed/", "", keys, false); err != nil {
			return "", err
		}
	}
	for o, err := range t.s.List(ctx, t.scratch+"listed/", "") {
		if err != nil {
			return "", err
		} else if o.Size != size {
			return "", fmt.Errorf("the listing says that an object of %d bytes has %d", size, o.Size)
		}
	}
	return "a new object is listed at once, with its size", nil
}

// oddKeys has names that engines may give to their files.
func (t *trial) oddKeys(ctx context.Context) (string, error) {
	var keys []string
	for _, name := range []string{"a b", "a%20b", "a&b<c>", "a+b", "a=b", "é"} {
		keys = append(keys, t.key("odd/", name))
	}
	if err := each(ctx, keys, func(ctx context.Context, key string) error { return t.putAndExpect(ctx, key, []byte(key)) }); err != nil {
		return "", err
	}
	return "spaces, signs and accents are kept", t.expectListed(ctx, "odd/", "", keys, false)
}

// many has folders among plain names, because a store that keeps objects in directories may list each of those before its neighbours.
func (t *trial) many() (keys []string) {
	for i := range manyKeys - 4 {
		keys = append(keys, t.key(fmt.Sprintf("many/%04d", i)))
	}
	return append(keys, t.key("many/Z"), t.key("many/a-b"), t.key("many/a0"), t.key("many/b/c"))
}

func (t *trial) manyWrites(ctx context.Context) (string, error) {
	began := time.Now()
	if err := each(ctx, t.many(), func(ctx context.Context, key string) error { return t.s.Put(ctx, key, []byte(key)) }); err != nil {
		return "", err
	}
	rate := manyKeys / time.Since(began).Seconds()
	if n := t.throttled.Load(); n > 0 {
		return "", warnf("the store told %d PUTs to slow down, at %.0f a second. Give the nodes a --put-budget below that", n, rate)
	}
	return fmt.Sprintf("%.0f PUTs a second, %d at a time", rate, atOnce), nil
}

func (t *trial) pages(ctx context.Context) (string, error) {
	return fmt.Sprint(manyKeys, " keys came in order"), t.expectListed(ctx, "many/", "", t.many(), true)
}

func (t *trial) startAfter(ctx context.Context) (string, error) {
	keys := t.many()
	for _, i := range []int{2, manyKeys - 20, manyKeys - 1} {
		for _, after := range []string{keys[i], keys[i] + "-absent"} {
			if err := t.expectListed(ctx, "many/", after, keys[i+1:], false); err != nil {
				return "", fmt.Errorf("after %s: %w", after, err)
			}
		}
	}
	return "a listing begins just after the key that it names", nil
}

func (t *trial) bulkDeletes(ctx context.Context) (string, error) {
	keys := t.many()
	gone, kept := keys[:manyKeys-3], keys[manyKeys-3:]
	_, _ = t.s.Get(ctx, gone[0], 0, -1) // A cache may remember it.
	if err := t.s.Delete(ctx, append(slices.Clip(gone), t.scratch+"many/absent")); err != nil {
		return "", err
	}
	for _, key := range []string{gone[len(gone)-1], gone[0]} {
		if _, err := t.s.Get(ctx, key, 0, -1); err == nil {
			return "", fmt.Errorf("%s can still be read after its delete", key)
		}
	}
	if err := t.expectListed(ctx, "many/", "", kept, false); err != nil {
		return "", fmt.Errorf("after the delete: %w", err)
	}
	return "deleted objects are gone at once, from reads and listings", nil
}

var lastModified = regexp.MustCompile(`<LastModified>([^<]*)<`)

// clock checks the two times from which an object's age is worked out, by which restores and the clean-up of staged files go.
func (t *trial) clock(ctx context.Context) (string, error) {
	const tolerated, noticed = time.Minute, 5 * time.Second
	key, began := t.key("clock"), time.Now()
	if err := t.s.Put(ctx, key, nil); err != nil {
		return "", err
	}
	query := url.Values{"list-type": {"2"}, "prefix": {t.s.Prefix() + key}}
	header, listing, err := t.s.Send(ctx, store.Probe{Method: http.MethodGet, Query: query.Encode()})
	if err != nil {
		return "", err
	}
	took, listed := time.Since(began), lastModified.FindSubmatch(listing)
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil || listed == nil {
		return "", errors.New("a listing must have a Date header, and LastModified for each object")
	}
	modified, err := time.Parse(time.RFC3339, string(listed[1]))
	age, skew := now.Sub(modified), now.Sub(began).Abs()
	switch {
	case err != nil:
		return "", fmt.Errorf("an object's LastModified: %w", err)
	case age.Abs() > took+tolerated:
		return "", fmt.Errorf("a new object is listed as %v old", age.Round(time.Second))
	case skew > took+tolerated:
		return "", fmt.Errorf("the store's clock is %v from this machine's", skew.Round(time.Second))
	case skew > took+noticed:
		return "", warnf("the store's clock is %v from this machine's", skew.Round(time.Second))
	}
	return "it agrees with this machine's, and with the times of new objects", nil
}
