package objects

import (
	"encoding/base64"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/turntable-db/turntable/internal/store"
)

// maxKeys is the most that one request lists or deletes.
const maxKeys = 1000

func listBuckets(c *call) error {
	return c.answer("ListAllMyBucketsResult", struct {
		Name    string    `xml:"Buckets>Bucket>Name"`
		Created time.Time `xml:"Buckets>Bucket>CreationDate"`
	}{store.DefaultBucket, time.Unix(0, 0).UTC()})
}

// listing is the answer of both versions of ListObjects.
type listing struct {
	Name, Prefix          string
	Delimiter             string `xml:",omitempty"`
	EncodingType          string `xml:",omitempty"`
	KeyCount, MaxKeys     int
	IsTruncated           bool
	NextMarker            string `xml:",omitempty"`
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listedObject
	CommonPrefixes        []listedFolder
}

type listedObject struct {
	Key          string
	LastModified string
	ETag         struct {
		// The encoder would spell the quotes in a way that DuckDB does not read.
		Text string `xml:",innerxml"`
	}
	Size         int64
	StorageClass string
}

type listedFolder struct{ Prefix string }

func (s *Server) list(c *call) error {
	prefix, delimiter, second := c.query.Get("prefix"), c.query.Get("delimiter"), c.query.Get("list-type") == "2"
	if !c.may(store.ActionList, prefix) {
		return errDenied
	}
	after, limit, err := c.page(second)
	if err != nil {
		return err
	}
	if s.unordered && (!second || c.query.Has("start-after")) {
		return errNotImplemented
	}
	encode := func(key string) string { return key }
	if c.query.Get("encoding-type") == "url" {
		encode = func(key string) string { return httpbinding.EscapePath(key, false) }
	}
	page, more := s.disk.List(prefix, delimiter, max(after, afterUploads), limit)
	size := 0
	for _, item := range page {
		size += xmlByteCost * (len(item.Key) + 64)
	}
	if err := c.conn.reserve(size); err != nil {
		return err
	}
	answer := listing{
		Name: store.DefaultBucket, Prefix: encode(prefix), Delimiter: encode(delimiter), EncodingType: c.query.Get("encoding-type"),
		KeyCount: len(page), MaxKeys: limit, IsTruncated: more && limit > 0,
	}
	for _, item := range page {
		if item.Folder {
			answer.CommonPrefixes = append(answer.CommonPrefixes, listedFolder{encode(item.Key)})
			continue
		}
		o := listedObject{Key: encode(item.Key), Size: item.Size, StorageClass: "STANDARD"}
		o.LastModified = modified(item.Info).Format("2006-01-02T15:04:05.000Z")
		o.ETag.Text = "&quot;" + etag(item.Info)[1:33] + "&quot;"
		answer.Contents = append(answer.Contents, o)
	}
	if keys := answer.Contents; s.unordered { // within each page, since mixing the pages would take a walk over all keys for each
		rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	}
	if answer.IsTruncated {
		if last := page[len(page)-1].Key; second {
			answer.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(last))
		} else {
			answer.NextMarker = encode(last)
		}
	}
	return c.answer("ListBucketResult", answer)
}

// page returns which part of a listing the request asks for.
func (c *call) page(second bool) (after string, limit int, err error) {
	after, limit = c.query.Get("marker"), maxKeys
	if second {
		after = c.query.Get("start-after")
	}
	if token := c.query.Get("continuation-token"); token != "" {
		last, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return "", 0, errArgument
		}
		after = string(last)
	}
	if c.query.Has("max-keys") {
		if limit, err = strconv.Atoi(c.query.Get("max-keys")); err != nil || limit < 0 {
			return "", 0, errArgument
		}
	}
	return after, min(limit, maxKeys), nil
}

func (s *Server) deleteMany(c *call) error {
	type object struct{ Key string }
	var ask struct {
		Quiet  bool
		Object []object
	}
	if err := c.readXML(&ask); err != nil {
		return err
	} else if len(ask.Object) > maxKeys {
		return errMalformedXML
	}
	keys := make([]string, len(ask.Object))
	for i, o := range ask.Object {
		if keys[i] = o.Key; !validKey(o.Key) {
			return errInvalidKey
		} else if !c.may(store.ActionDelete, o.Key) {
			return errDenied
		}
	}
	if err := s.disk.Delete(keys...); err != nil {
		return err
	}
	var answer struct{ Deleted []object }
	if !ask.Quiet {
		answer.Deleted = ask.Object
	}
	return c.answer("DeleteResult", answer)
}
