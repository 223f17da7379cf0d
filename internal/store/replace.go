package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
)

// maxReplacements bounds how often Replace begins again because another has changed the object meanwhile.
const maxReplacements = 8

// Replace puts a small object unless it is there and keeps says so of its bytes. The PUT names
// the object that keeps has seen, so it replaces no other, however late it arrives. Only a store that has no conditional PUT is sent a plain one.
//
// Ceph's gateway and DigitalOcean Spaces give an ETag in quotes, and match only the bare one. So a tag that
// has been refused, although the object still has it, is sent again without its quotes.
func (s *S3) Replace(ctx context.Context, key string, body []byte, keeps func(old []byte) bool) (err error) {
	var refusedTag string
	for range maxReplacements {
		condition, tag := "If-None-Match", "*"
		var old []byte
		old, err = s.do(ctx, request{method: http.MethodGet, key: s.prefix + key, check: func(header http.Header, _ []byte) error {
			condition, tag = "If-Match", header.Get("ETag")
			return nil
		}})
		switch {
		case errors.Is(err, ErrDamaged): // It has no tag to name.
			return s.Put(ctx, key, body)
		case errors.Is(err, ErrNotFound):
		case err != nil || keeps(old):
			return err
		}
		if tag == refusedTag {
			tag = strings.Trim(tag, `"`)
		}
		header := http.Header{condition: {tag}}
		maps.Copy(header, s.encryption.addTo(s.checksumOf(body)))
		err = s.create(ctx, request{method: http.MethodPut, key: s.prefix + key, body: body, header: header})
		refused, ok := errors.AsType[*refusal](err)
		if !ok {
			return err
		}
		switch refused.Status {
		case http.StatusPreconditionFailed:
			refusedTag = tag
		case http.StatusConflict, http.StatusNotFound:
		case http.StatusNotImplemented, http.StatusBadRequest:
			if refusedTag != "" { // It does have conditions.
				return err
			}
			return s.Put(ctx, key, body)
		default:
			return err
		}
	}
	return fmt.Errorf("the store has refused %d conditional PUTs of %s in a row: %w", maxReplacements, key, err)
}
