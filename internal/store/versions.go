package store

import (
	"context"
	"encoding/xml"
	"errors"
	"iter"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// In a bucket with versioning, an ordinary delete keeps the object and adds a delete marker. For packs that
// would be millions a day, and each listing must pass them all. So short-lived objects are deleted by version,
// which leaves nothing. Other objects keep their versions, and so does whatever someone else deletes.

const (
	// maxVersionPages bounds the listing for one batch. The keys that it does not reach get an ordinary delete.
	maxVersionPages = 20
	// A bucket that refuses to list or delete versions is asked again after versionsRest.
	versionsRest = time.Hour
)

type versioning struct {
	folders []string    // Config.ShortLived
	seen    atomic.Bool // an answer has named a version
	refused atomic.Pointer[time.Time]
}

func (v *versioning) note(answer *http.Response) {
	if id := answer.Header["X-Amz-Version-Id"]; len(id) > 0 && id[0] != "null" {
		v.seen.Store(true)
	}
}

func (v *versioning) worthTrying() bool {
	refused := v.refused.Load()
	rests := refused != nil && time.Since(*refused) < versionsRest
	return v.seen.Load() && !rests
}

// deleteShortLived deletes every version of the keys that are short-lived. It returns the keys that are still to be deleted.
func (s *S3) deleteShortLived(ctx context.Context, keys []string) ([]string, error) {
	for _, folder := range s.versioning.folders {
		if !s.versioning.worthTrying() {
			break
		}
		inside := slices.DeleteFunc(slices.Sorted(slices.Values(keys)), func(key string) bool { return !strings.HasPrefix(key, folder) })
		if len(inside) == 0 {
			continue
		}
		gone, err := s.deleteVersions(ctx, folder, inside)
		if isForbidden(err) {
			s.versioning.refused.Store(new(time.Now()))
			slog.Warn("the bucket keeps a version and a delete marker of each pack; allow s3:ListBucketVersions and s3:DeleteObjectVersion, "+
				"or expire both with a lifecycle rule", "store", s.Location(), "error", err)
		} else if err != nil {
			return nil, err
		}
		keys = slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return gone[s.prefix+key] })
	}
	return keys, nil
}

// isForbidden reports whether a request is against the bucket's policy or Object Lock, or is one that the store does not know.
func isForbidden(err error) bool {
	if key, ok := errors.AsType[*keyRefusal](err); ok {
		return key.code != "InternalError" && key.code != "SlowDown"
	}
	if refused, ok := errors.AsType[*refusal](err); ok {
		return !refused.passing()
	}
	_, otherListing := errors.AsType[xml.UnmarshalError](err)
	return otherListing
}

func (s *S3) deleteVersions(ctx context.Context, folder string, sorted []string) (gone map[string]bool, _ error) {
	versions, err := s.listVersions(ctx, folder, sorted)
	if err != nil {
		return nil, err
	}
	gone = map[string]bool{}
	for batch := range slices.Chunk(versions, deleteBatch) {
		if err := s.deleteObjects(ctx, batch); err != nil {
			return nil, err
		}
		for _, v := range batch {
			gone[v.Key] = true
		}
	}
	return gone, nil
}

// listVersions returns the versions and the delete markers of some keys in a folder.
func (s *S3) listVersions(ctx context.Context, folder string, sorted []string) (found []objectID, _ error) {
	first, last := s.prefix+sorted[0], s.prefix+sorted[len(sorted)-1]
	for page, err := range s.versionPages(ctx, folder, first[:len(first)-1]) {
		if err != nil {
			return nil, err
		}
		for _, v := range slices.Concat(page.Version, page.DeleteMarker) {
			if _, wanted := slices.BinarySearch(sorted, strings.TrimPrefix(v.Key, s.prefix)); wanted && fitsXML(v.Key) {
				found = append(found, v.objectID)
			}
		}
		if page.NextKeyMarker > last {
			break
		}
	}
	return found, nil
}

type listedVersion struct {
	objectID
	IsLatest     bool
	LastModified string
}

type versionPage struct {
	XMLName                     xml.Name `xml:"ListVersionsResult"`
	Version, DeleteMarker       []listedVersion
	IsTruncated                 bool
	EncodingType, NextKeyMarker string
	NextVersion                 string `xml:"NextVersionIdMarker"`
}

// versionPages yields up to maxVersionPages of a folder, with their keys decoded. after begins with the cluster's prefix.
func (s *S3) versionPages(ctx context.Context, folder, after string) iter.Seq2[*versionPage, error] {
	return func(yield func(*versionPage, error) bool) {
		query := url.Values{"versions": {""}, "prefix": {s.prefix + folder}, "key-marker": {after}, "encoding-type": {"url"}}
		for range maxVersionPages {
			var page versionPage
			if _, err := s.do(ctx, request{method: http.MethodGet, query: query.Encode(), patience: listPatience, check: decodeInto(&page)}); err != nil {
				yield(nil, err)
				return
			}
			for _, listed := range [][]listedVersion{page.Version, page.DeleteMarker} {
				for i := range listed {
					listed[i].Key = decodeKey(listed[i].Key, page.EncodingType)
				}
			}
			page.NextKeyMarker = decodeKey(page.NextKeyMarker, page.EncodingType)
			if !yield(&page, nil) || !page.IsTruncated {
				return
			}
			query.Set("key-marker", page.NextKeyMarker)
			query.Set("version-id-marker", page.NextVersion)
		}
	}
}

// decodeKey takes a key from a listing with that EncodingType.
func decodeKey(key, encoding string) string {
	if plain, err := url.QueryUnescape(key); err == nil && encoding == "url" {
		return plain
	}
	return key
}
