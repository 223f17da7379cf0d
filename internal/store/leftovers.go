package store

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"
)

// Leftovers are bytes in a store that belong to no object, so no listing shows them and no delete reaches them.

// LeftoversParameter marks a POST that has the bundled store drop what it has set aside. Its value is Leftovers.SetAside.
const LeftoversParameter = "drop-leftovers"

// maxUploadPages bounds the listing of unfinished uploads.
const maxUploadPages = 20

// ErrOutOfReach means that a store may keep deleted values which only its operator can remove.
var ErrOutOfReach = errors.New("the store may keep deleted values where erasure cannot reach them")

// Leftovers says which of them are due.
type Leftovers struct {
	// SetAside is the age at which the bundled store drops what it has kept after a crash or damage.
	SetAside time.Duration
	// Abandoned reports whether an unfinished upload, begun so long ago, is ours and of no more use. The bundled store finds those by itself.
	Abandoned func(key string, age time.Duration) bool
}

// DropLeftovers removes those that are due.
func (s *S3) DropLeftovers(ctx context.Context, due Leftovers) error {
	if bundled := s.room.Load() != nil; bundled {
		return s.DropSetAside(ctx, due.SetAside)
	}
	return ifForbidden(s.abortUploads(ctx, due.Abandoned),
		"allow s3:ListBucketMultipartUploads and s3:AbortMultipartUpload, or end unfinished uploads with a lifecycle rule")
}

// DropSetAside has a bundled store drop what it set aside over so long ago. Other stores have nothing of the kind.
func (s *S3) DropSetAside(ctx context.Context, age time.Duration) error {
	if s.room.Load() == nil {
		return nil
	}
	_, err := s.do(ctx, request{method: http.MethodPost, query: url.Values{LeftoversParameter: {age.String()}}.Encode()})
	return ifForbidden(err, "upgrade the bundled store")
}

func ifForbidden(err error, remedy string) error {
	if isForbidden(err) {
		return fmt.Errorf("%w: %s: %w", ErrOutOfReach, remedy, err)
	}
	return err
}

func (s *S3) abortUploads(ctx context.Context, abandoned func(key string, age time.Duration) bool) error {
	query := url.Values{"uploads": {""}, "prefix": {s.prefix}, "encoding-type": {"url"}}
	for range maxUploadPages {
		var page struct {
			XMLName xml.Name `xml:"ListMultipartUploadsResult"`
			Upload  []struct {
				Key, Initiated string
				ID             string `xml:"UploadId"`
			}
			IsTruncated                 bool
			EncodingType, NextKeyMarker string
			NextID                      string `xml:"NextUploadIdMarker"`
		}
		if _, err := s.do(ctx, request{method: http.MethodGet, query: query.Encode(), patience: listPatience, check: decodeInto(&page)}); err != nil {
			return err
		}
		for _, u := range page.Upload {
			key := decodeKey(u.Key, page.EncodingType)
			if own, ours := strings.CutPrefix(key, s.prefix); !ours || !abandoned(own, s.ageOf(u.Initiated)) {
				continue
			}
			if err := s.findRequired(ctx); err != nil {
				return err
			}
			_, err := s.do(ctx, request{method: http.MethodDelete, key: key, query: url.Values{"uploadId": {u.ID}}.Encode()})
			if refused, ok := errors.AsType[*refusal](err); ok && refused.Code == "NoSuchUpload" {
				continue
			} else if err != nil {
				return err
			}
		}
		if !page.IsTruncated {
			break
		}
		query.Set("key-marker", decodeKey(page.NextKeyMarker, page.EncodingType))
		query.Set("upload-id-marker", page.NextID)
	}
	return nil
}

// ageOf takes a time from a listing. It returns 0 if the store gave none.
func (s *S3) ageOf(listed string) time.Duration {
	at, err := time.Parse(time.RFC3339, listed)
	if err != nil || at.IsZero() {
		return 0
	}
	return s.Now().Sub(at)
}

// CheckVersions fails with ErrOutOfReach if the bucket still has a version of an object in a folder that was deleted over so long ago.
func (s *S3) CheckVersions(ctx context.Context, folder string, age time.Duration) error {
	if !s.versioning.seen.Load() {
		return nil
	}
	const remedy = "expire the bucket's noncurrent versions with a lifecycle rule"
	var overdue map[string]bool
	for page, err := range s.versionPages(ctx, folder, s.prefix+folder) {
		if err != nil {
			return ifForbidden(err, remedy)
		}
		before := overdue // A key's versions may go on in the next page.
		overdue = map[string]bool{}
		for _, marker := range page.DeleteMarker {
			overdue[marker.Key] = overdue[marker.Key] || marker.IsLatest && s.ageOf(marker.LastModified) > age
		}
		for _, v := range page.Version {
			if overdue[v.Key] || before[v.Key] {
				return fmt.Errorf("%w: %s: it still has %s, which was deleted over %v ago", ErrOutOfReach, remedy, v.Key, age)
			}
		}
	}
	return nil
}
