package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

const (
	// partSize is the least that S3 allows. An Upload holds one part in memory, and more only while the node has spare ones.
	partSize  = 5 << 20
	shortBody = 500 << 10
	// maxPartsAtOnce is for one upload. S3 takes about 30 MB a second in parts that are sent one after another.
	maxPartsAtOnce = 8
	// spareParts is for all uploads of a node with the least memory.
	spareParts = 3
)

// Buffers pass from one upload to the next. Only a long body takes one of a whole part.
var (
	shortBodies = sync.Pool{New: func() any { return new(bytes.Buffer) }}
	parts       = sync.Pool{New: func() any { return bytes.NewBuffer(make([]byte, 0, partSize+bytes.MinRead)) }}
)

var spares = sync.OnceValue(func() *semaphore.Weighted { return semaphore.NewWeighted(tuning.Grown[int64](spareParts)) })

// partBuffers is the buffers of one upload. It always has its own, so it never waits for another upload.
type partBuffers struct {
	free     chan *bytes.Buffer
	borrowed []*bytes.Buffer
}

// take returns an empty one. If it can borrow none, it waits until one of the upload's parts has been sent.
func (b *partBuffers) take() (part *bytes.Buffer) {
	if len(b.free) == 0 && len(b.borrowed)+1 < maxPartsAtOnce && spares().TryAcquire(1) {
		part = parts.Get().(*bytes.Buffer)
		b.borrowed = append(b.borrowed, part)
	} else {
		part = <-b.free
	}
	part.Reset()
	return part
}

func (b *partBuffers) giveBack() {
	for _, part := range b.borrowed {
		parts.Put(part)
		spares().Release(1)
	}
}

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

// sendParts sends part and the rest, several parts at once, and completes the upload.
func (s *S3) sendParts(ctx context.Context, upload request, part *bytes.Buffer, rest io.Reader) (err error) {
	var sent struct {
		XMLName xml.Name `xml:"CompleteMultipartUpload"`
		Part    []*uploadedPart
	}
	buffers := partBuffers{free: make(chan *bytes.Buffer, maxPartsAtOnce)}
	defer buffers.giveBack()
	sending, partsCtx := contain.WithContext(ctx)
	for err == nil && part.Len() > 0 {
		p, full, address := &uploadedPart{PartNumber: len(sent.Part) + 1}, part, upload
		sent.Part = append(sent.Part, p)
		upload.patience += timeToMove(int64(part.Len())) // Some stores, ours among them, copy the parts to complete them.
		sending.Go(func() error {
			defer func() { buffers.free <- full }()
			return s.sendPart(partsCtx, address, p, full.Bytes())
		})
		if part, err = buffers.take(), partsCtx.Err(); err == nil {
			_, err = part.ReadFrom(io.LimitReader(rest, partSize))
		}
	}
	if err = cmp.Or(sending.Wait(), err); err != nil {
		return err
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

// sendPart notes the part's ETag in p.
func (s *S3) sendPart(ctx context.Context, upload request, p *uploadedPart, body []byte) error {
	var header http.Header
	if s.service != expressService { // Object Lock demands a checksum. A directory bucket has neither that nor MD5.
		header = md5Header(body)
	}
	_, err := s.do(ctx, request{
		method: http.MethodPut, key: upload.key, body: body, header: header,
		query: "partNumber=" + strconv.Itoa(p.PartNumber) + "&" + upload.query,
		check: func(header http.Header, _ []byte) error {
			p.ETag = header.Get("ETag")
			return nil
		},
	})
	return err
}
