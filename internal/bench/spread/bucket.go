package spread

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// maxKeys is the most that one request lists.
const maxKeys = 1000

type listing struct {
	EncodingType          string `xml:",omitempty"`
	IsTruncated           bool
	NextContinuationToken string `xml:",omitempty"`
	Contents              []listed
}

type listed struct {
	Key, LastModified, ETag string
	Size                    int64

	plain string // Key, without its encoding
}

// list asks every shard for the same page, and keeps the first keys of all. The bundled store's continuation token is only the last key.
func (f *Front) list(r request) (*http.Response, error) {
	query := r.URL.Query()
	if query.Has("delimiter") {
		return nil, errors.New("a spread store lists no folders")
	}
	answers, err := f.askAll(kept(f.shards), func(*shard) request { return r })
	if err != nil || answers[0].StatusCode != http.StatusOK {
		return firstOrWorst(answers, err)
	}
	merged := listing{EncodingType: query.Get("encoding-type")}
	for _, answer := range answers {
		var page listing
		if err := xml.Unmarshal(answer.body, &page); err != nil {
			return nil, err
		}
		for _, o := range page.Contents {
			if o.plain = o.Key; merged.EncodingType == "url" {
				if o.plain, err = url.PathUnescape(o.Key); err != nil {
					return nil, err
				}
			}
			merged.Contents = append(merged.Contents, o)
		}
		merged.IsTruncated = merged.IsTruncated || page.IsTruncated
	}
	slices.SortFunc(merged.Contents, func(a, b listed) int { return strings.Compare(a.plain, b.plain) })
	merged.Contents = slices.CompactFunc(merged.Contents, func(a, b listed) bool { return a.plain == b.plain })
	limit, _ := strconv.Atoi(query.Get("max-keys")) // The shards have refused a bad one.
	if limit = min(cmp.Or(limit, maxKeys), maxKeys); len(merged.Contents) > limit {
		merged.Contents, merged.IsTruncated = merged.Contents[:limit], true
	}
	if merged.IsTruncated {
		merged.NextContinuationToken = base64.RawURLEncoding.EncodeToString([]byte(merged.Contents[len(merged.Contents)-1].plain))
	}
	return answers[0].with(document("ListBucketResult", merged)), nil
}

// beginUpload begins a multipart upload on each holder. Its id is a query that has the id of each, under its address.
func (f *Front) beginUpload(r request, holders []*shard) (*http.Response, error) {
	answers, err := f.askAll(holders, func(*shard) request { return r })
	if err != nil || answers[0].StatusCode != http.StatusOK {
		return firstOrWorst(answers, err)
	}
	var begun struct {
		ID string `xml:"UploadId"`
	}
	ids := url.Values{}
	for _, answer := range answers {
		if err := xml.Unmarshal(answer.body, &begun); err != nil {
			return nil, err
		}
		ids.Set(answer.shard.address, begun.ID)
	}
	begun.ID = ids.Encode()
	return answers[0].with(document("InitiateMultipartUploadResult", begun)), nil
}

// withUploadOf returns the request with one shard's own id for its upload, if it names one.
func (r request) withUploadOf(s *shard) request {
	query := r.URL.Query()
	if !query.Has("uploadId") {
		return r
	}
	ids, _ := url.ParseQuery(query.Get("uploadId")) // The shard refuses an upload with no id.
	query.Set("uploadId", ids.Get(s.address))
	r.Request = r.Clone(r.Context())
	r.URL.RawQuery = query.Encode()
	return r
}

func document(name string, value any) []byte {
	var text bytes.Buffer
	_ = xml.NewEncoder(&text).EncodeElement(value, xml.StartElement{Name: xml.Name{Local: name}}) // only strings and numbers
	return text.Bytes()
}
