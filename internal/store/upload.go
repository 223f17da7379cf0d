package store

import (
	"bytes"
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"
)

const (
	// partSize is the least that S3 allows, and all that an Upload holds in memory.
	partSize  = 5 << 20
	shortBody = 500 << 10
)

// Buffers pass from one upload to the next. Only a long body takes one of a whole part.
var (
	shortBodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	parts       = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, partSize+bytes.MinRead)) }}
)

type uploadedPart struct {
	PartNumber int
	ETag       string
}

// Upload implements Store, with one Put if the body is shorter than a part.
func (s *S3) Upload(ctx context.Context, key string, body io.Reader) error {
	part := shortBodies.Get().(*bytes.Buffer)
	defer shortBodies.Put(part)
	part.Reset()
	_, err := part.ReadFrom(io.LimitReader(body, shortBody))
	if start := part.Bytes(); err == nil && len(start) == shortBody {
		part = parts.Get().(*bytes.Buffer)
		defer parts.Put(part)
		part.Reset()
		part.Write(start)
		_, err = part.ReadFrom(io.LimitReader(body, partSize-shortBody))
	}
	if err != nil {
		return err
	}
	if part.Len() < partSize {
		return s.Put(ctx, key, part.Bytes())
	}
	var begun struct {
		XMLName xml.Name `xml:"InitiateMultipartUploadResult"`
		ID      string   `xml:"UploadId"`
	}
	begin := request{method: http.MethodPost, key: s.prefix + key, query: "uploads=", header: s.encryption.addTo(http.Header{}), check: decodeInto(&begun)}
	if _, err := s.do(ctx, begin); err != nil {
		return err
	}
	upload := request{key: begin.key, query: url.Values{"uploadId": {begun.ID}}.Encode()}
	if err = s.sendParts(ctx, upload, part, body); err != nil {
		// If this fails too, or we die first, the parts are left to DropLeftovers.
		upload.method = http.MethodDelete
		_, _ = s.do(context.WithoutCancel(ctx), upload)
	}
	return err
}

// sendParts sends part and then the rest, and completes the upload.
func (s *S3) sendParts(ctx context.Context, upload request, part *bytes.Buffer, rest io.Reader) (err error) {
	var sent struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Part    []uploadedPart
	}
	for part.Len() > 0 {
		p := uploadedPart{PartNumber: len(sent.Part) + 1}
		var header http.Header
		if s.service != expressService { // Object Lock demands a checksum. A directory bucket has neither that nor MD5.
			header = md5Header(part.Bytes())
		}
		_, err := s.do(ctx, request{
			method: http.MethodPut, key: upload.key, body: part.Bytes(), header: header,
			query: "partNumber=" + strconv.Itoa(p.PartNumber) + "&" + upload.query,
			check: func(header http.Header, _ []byte) error {
				p.ETag = header.Get("ETag")
				return nil
			},
		})
		if err != nil {
			return err
		}
		sent.Part = append(sent.Part, p)
		upload.patience += timeToMove(int64(part.Len())) // Some stores, ours among them, copy the parts to complete them.
		part.Reset()
		if _, err := part.ReadFrom(io.LimitReader(rest, partSize)); err != nil {
			return err
		}
	}
	// S3 may answer 200 and still fail, with another element than this.
	var completed struct {
		XMLName xml.Name `xml:"CompleteMultipartUploadResult"`
	}
	upload.method, upload.check = http.MethodPost, decodeInto(&completed)
	if upload.body, err = xml.Marshal(sent); err == nil {
		err = s.create(ctx, upload)
	}
	return err
}
