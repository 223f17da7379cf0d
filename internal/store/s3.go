package store

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// deleteBatch is the most keys that S3 takes in one request.
	deleteBatch = 1000
	// deleteBatchBytes bounds those keys, which engines may have chosen. XML makes up to five bytes of
	// one, and stores bound a request's body, some at 2 MiB.
	deleteBatchBytes = 256 << 10
)

// Other stores list and delete a key at a time, and take seconds over a thousand.
const (
	listPatience   = 3 * time.Second
	deletePatience = 30 * time.Millisecond // a key
)

// ChecksumHeader carries the CRC-32C of a whole object, as Checksum spells it.
const ChecksumHeader = "X-Amz-Checksum-Crc32c"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum spells a CRC as S3's headers do.
func Checksum(crc uint32) string {
	return base64.StdEncoding.EncodeToString(binary.BigEndian.AppendUint32(nil, crc))
}

// checksumOf gives the cheaper CRC only to a store that is known to check it. Any other gets an MD5, which every store knows
// but a directory bucket: SeaweedFS checks nothing else, not even the signed hash. It gets only that, since a store may refuse the CRC.
func (s *S3) checksumOf(object []byte) http.Header {
	checksCRC := s.amazon || s.IsBundled()
	if s.service == expressService || (s.sendsCRC && checksCRC) {
		return http.Header{ChecksumHeader: {Checksum(crc32.Checksum(object, castagnoli))}}
	}
	return md5Header(object)
}

func md5Header(body []byte) http.Header {
	sum := md5.Sum(body)
	return http.Header{"Content-Md5": {base64.StdEncoding.EncodeToString(sum[:])}}
}

// Put implements Store. The store refuses a body that was damaged on the way: see checksumOf.
func (s *S3) Put(ctx context.Context, key string, body []byte) error {
	if segments := "/" + key + "/"; strings.Contains(segments, "/../") || strings.Contains(segments, "/./") {
		return fmt.Errorf("%.300q is not put, because a store or a proxy could resolve it to another key", key)
	}
	return s.create(ctx, request{
		method: http.MethodPut, key: s.prefix + key, body: body,
		header: s.encryption.addTo(s.checksumOf(body)),
	})
}

// Get implements Store. A whole object is checked against the checksum that it was stored with.
// S3 has none for a range: whoever reads one checks it.
func (s *S3) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return s.get(ctx, s.do, key, offset, length)
}

func (s *S3) get(ctx context.Context, do sender, key string, offset, length int64) ([]byte, error) {
	r := request{method: http.MethodGet, key: s.prefix + key}
	switch {
	case length < 0:
		if r.check = checkWhole; s.asksForCRC {
			r.header = http.Header{"X-Amz-Checksum-Mode": {"ENABLED"}}
		}
		return do(ctx, r)
	case offset < 0:
		return nil, fmt.Errorf("%s: no object has bytes at %d", key, offset)
	case length == 0:
		r.method = http.MethodHead // HTTP has no empty range.
		if err := s.head(ctx, do, r); err != nil {
			return nil, err
		}
		return []byte{}, nil
	}
	span := strconv.FormatInt(offset, 10) + "-" + strconv.FormatInt(offset+length-1, 10)
	r.header = http.Header{"Range": {"bytes=" + span}}
	body, err := do(ctx, r)
	if err == nil && int64(len(body)) != length {
		return nil, fmt.Errorf("%s: %w: %d for the range %s", key, ErrDamaged, len(body), span)
	}
	return body, err
}

func checkWhole(header http.Header, body []byte) error {
	want := header.Get(ChecksumHeader)
	// With a dash it is a checksum of an upload's parts, not of the bytes.
	if want != "" && !strings.Contains(want, "-") && want != Checksum(crc32.Checksum(body, castagnoli)) {
		return ErrDamaged
	}
	return nil
}

// GetAtMost returns the start of an object whose size is not known, or not to be trusted.
func (s *S3) GetAtMost(ctx context.Context, key string, most int64) ([]byte, error) {
	return s.getAtMost(ctx, s.do, key, most)
}

func (s *S3) getAtMost(ctx context.Context, do sender, key string, most int64) ([]byte, error) {
	body, err := do(ctx, request{method: http.MethodGet, key: s.prefix + key, header: http.Header{"Range": {fmt.Sprint("bytes=0-", most-1)}}})
	if refused, ok := errors.AsType[*refusal](err); ok && refused.Code == invalidRange {
		return nil, nil // The range was refused, so the object is empty.
	}
	return body, err
}

// List implements Store.
func (s *S3) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return s.list(ctx, s.do, prefix, after)
}

func (s *S3) list(ctx context.Context, do sender, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		// Engines name the files that they stage, and one character that XML cannot carry would spoil a whole page.
		query := url.Values{"list-type": {"2"}, "prefix": {s.prefix + prefix}, "encoding-type": {"url"}}
		if after != "" {
			query.Set("start-after", s.prefix+after)
		}
		for {
			var page listing
			r := request{method: http.MethodGet, query: query.Encode(), patience: listPatience, check: page.decode}
			if _, err := do(ctx, r); err != nil {
				yield(Object{}, err)
				return
			}
			for _, o := range page.Contents {
				o.Key = strings.TrimPrefix(o.Key, s.prefix)
				if !yield(o.Object, nil) {
					return
				}
			}
			if !page.IsTruncated {
				return
			}
			if page.NextContinuationToken == "" {
				yield(Object{}, fmt.Errorf("listing %s: the store cut it short and gave no way to go on", prefix))
				return
			}
			query.Del("start-after")
			query.Set("continuation-token", page.NextContinuationToken)
		}
	}
}

type listing struct {
	XMLName  xml.Name `xml:"ListBucketResult"`
	Contents []struct {
		Object
		LastModified string
	}
	IsTruncated                         bool
	EncodingType, NextContinuationToken string
}

func (l *listing) decode(header http.Header, body []byte) error {
	err := decodeInto(l)(header, body)
	now, badDate := http.ParseTime(header.Get("Date"))
	for i := range l.Contents {
		o := &l.Contents[i]
		if l.EncodingType == "url" && err == nil {
			o.Key, err = url.QueryUnescape(o.Key)
		}
		if modified, bad := time.Parse(time.RFC3339, o.LastModified); bad == nil && badDate == nil {
			o.Age = now.Sub(modified)
		}
	}
	return err
}

// fitsXML reports whether XML can carry a key.
func fitsXML(key string) bool {
	return !strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r == 0xfffe || r == 0xffff })
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, keys []string) error {
	for batch := range deleteBatches(keys) {
		if err := s.findRequired(ctx); err != nil {
			return err
		}
		if s.restarts.start.Load() == nil {
			if err := s.restarts.suspect(ctx); err != nil {
				return err
			}
		}
		batch, err := s.deleteShortLived(ctx, batch)
		if err != nil {
			return err
		}
		var objects []objectID
		for _, key := range batch {
			if fitsXML(key) {
				objects = append(objects, objectID{Key: s.prefix + key})
			} else if _, err := s.do(ctx, request{method: http.MethodDelete, key: s.prefix + key}); err != nil {
				return err
			}
		}
		if err := s.deleteObjects(ctx, objects); err != nil {
			return err
		}
	}
	return nil
}

// objectID names an object, or one version of it.
type objectID struct {
	Key     string
	Version string `xml:"VersionId,omitempty"`
}

func (s *S3) deleteObjects(ctx context.Context, objects []objectID) error {
	if len(objects) == 0 {
		return nil
	}
	body, err := xml.Marshal(struct {
		XMLName xml.Name `xml:"Delete"`
		Quiet   bool
		Object  []objectID
	}{Quiet: true, Object: objects})
	if err != nil {
		return err
	}
	_, err = s.do(ctx, request{
		method: http.MethodPost, query: "delete=", body: body, check: checkDeleted,
		header:   md5Header(body), // S3 demands it of this request.
		patience: time.Duration(len(objects)) * deletePatience,
	})
	return err
}

func deleteBatches(keys []string) iter.Seq[[]string] {
	return func(yield func([]string) bool) {
		for len(keys) > 0 {
			n := 0
			for size := 0; n < min(len(keys), deleteBatch) && size < deleteBatchBytes; n++ {
				size += len(keys[n])
			}
			if !yield(keys[:n]) {
				return
			}
			keys = keys[n:]
		}
	}
}

// keyRefusal is the store's error for one key of a delete.
type keyRefusal struct{ code, message string }

func (k *keyRefusal) Error() string { return k.code + ": " + k.message }

// checkDeleted looks for the failures that S3 reports key by key, under a status of 200.
func checkDeleted(header http.Header, body []byte) error {
	var answer struct {
		XMLName xml.Name `xml:"DeleteResult"`
		Error   []struct{ Key, Code, Message string }
	}
	if err := decodeInto(&answer)(header, body); err != nil {
		return err
	}
	for _, e := range answer.Error {
		if e.Code != "NoSuchKey" {
			return fmt.Errorf("deleting %s: %w", e.Key, &keyRefusal{e.Code, e.Message})
		}
	}
	return nil
}

// decodeInto returns a check that leaves in *to nothing from an earlier attempt.
func decodeInto[T any](to *T) func(http.Header, []byte) error {
	return func(_ http.Header, body []byte) error {
		*to = *new(T)
		return xml.Unmarshal(body, to)
	}
}
