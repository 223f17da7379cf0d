package objects

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/turntable-db/turntable/internal/store"
)

const (
	maxBody  = 5 << 30
	maxChunk = 64 << 20
)

var crc64NVME = crc64.MakeTable(0x9a6c9329ac4bc9b5)

// checksums are the headers or trailers in which a client may send one, in base 64.
var checksums = []struct {
	name string
	new  func() hash.Hash
}{
	{"Content-Md5", md5.New},
	{store.ChecksumHeader, func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }},
	{"X-Amz-Checksum-Crc32", func() hash.Hash { return crc32.NewIEEE() }},
	{"X-Amz-Checksum-Crc64nvme", func() hash.Hash { return crc64.New(crc64NVME) }},
	{"X-Amz-Checksum-Sha1", sha1.New},
	{"X-Amz-Checksum-Sha256", sha256.New},
}

// openBody sets c.body to a reader that ends in io.EOF only if the body is all that the client said.
func (c *call) openBody(a *account, claimed signature) error {
	header := c.r.Header
	c.body, c.size = clientReader{c.r.Body}, c.r.ContentLength
	switch claimed.payloadHash {
	case unsignedPayload:
	case "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER":
		chunks := &chunkReader{in: bufio.NewReader(c.body), conn: c.conn, trailer: header, time: claimed.time}
		seed, err := hex.DecodeString(claimed.value)
		if err != nil {
			return errSignature
		}
		if !strings.Contains(claimed.payloadHash, "UNSIGNED") {
			chunks.signer = v4.NewStreamSigner(a.keys, "s3", claimed.region, seed)
		}
		if c.size, err = strconv.ParseInt(header.Get("X-Amz-Decoded-Content-Length"), 10, 64); err != nil {
			return errNoLength
		}
		c.body = chunks
	default:
		c.body = &checkedReader{c.body, sha256.New(), errPayloadHash, func(sum []byte) bool {
			return hex.EncodeToString(sum) == claimed.payloadHash
		}}
	}
	if c.r.Method == http.MethodPost && c.query.Has("uploadId") {
		return nil // Here a checksum is that of the object to be made, whose parts were checked.
	}
	trailer := header.Get("X-Amz-Trailer")
	for _, checksum := range checksums {
		if header[checksum.name] != nil || strings.EqualFold(trailer, checksum.name) {
			c.body = &checkedReader{c.body, checksum.new(), errDigest, func(sum []byte) bool {
				return base64.StdEncoding.EncodeToString(sum) == header.Get(checksum.name)
			}}
		}
	}
	return nil
}

// clientReader keeps a client that hangs up from being logged as a fault of the store's.
type clientReader struct{ io.Reader }

func (r clientReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = errIncomplete
	}
	return n, err
}

// chargedReader is a body that is kept in memory, at some cost for each byte.
type chargedReader struct {
	in   io.Reader
	conn *conn
	cost int
}

func (r chargedReader) Read(p []byte) (int, error) {
	n, err := r.in.Read(p)
	if err := r.conn.reserve(r.cost * n); err != nil {
		return 0, err
	}
	return n, err
}

// checkedReader ends in mismatch, in place of io.EOF, if what it has read has the wrong sum.
type checkedReader struct {
	in       io.Reader
	hash     hash.Hash
	mismatch error
	matches  func(sum []byte) bool
}

func (r *checkedReader) Read(p []byte) (int, error) {
	n, err := r.in.Read(p)
	r.hash.Write(p[:n])
	if n > 0 && errors.Is(err, io.EOF) {
		return n, nil // io.ReadFull drops an error that comes with the last bytes.
	}
	if errors.Is(err, io.EOF) && !r.matches(r.hash.Sum(nil)) {
		err = r.mismatch
	}
	return n, err
}

// chunkReader decodes the aws-chunked encoding: "LENGTH[;chunk-signature=S]\r\nBYTES\r\n" over
// and over, then a chunk of length 0, then trailers. Those can only be checksums of bytes that
// were signed or not already, so their own signature is not checked.
type chunkReader struct {
	in      *bufio.Reader
	conn    *conn
	signer  *v4.StreamSigner // nil if the chunks are unsigned
	time    time.Time
	trailer http.Header

	buffer, rest []byte
	err          error
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.rest, r.err = r.nextChunk()
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

func (r *chunkReader) nextChunk() ([]byte, error) {
	line, err := r.line()
	digits, claimed, _ := strings.Cut(line, ";chunk-signature=")
	length, badLength := strconv.ParseUint(digits, 16, 32)
	if err != nil || badLength != nil || length > maxChunk {
		return nil, errIncomplete
	}
	if err := r.fill(int(length)); err != nil {
		return nil, err
	}
	if r.signer != nil {
		// A chunk is signed exactly as an event with no headers is.
		want, err := r.signer.GetSignature(context.Background(), nil, r.buffer, r.time)
		if err != nil || !hmac.Equal(hex.AppendEncode(nil, want), []byte(claimed)) {
			return nil, errSignature
		}
	}
	if length == 0 {
		r.readTrailers()
		return nil, io.EOF
	}
	if line, err := r.line(); err != nil || line != "" {
		return nil, errIncomplete
	}
	return r.buffer, nil
}

// fill reads a chunk into a buffer that grows with the bytes that have come, whatever length was announced.
func (r *chunkReader) fill(length int) error {
	for r.buffer = r.buffer[:0]; len(r.buffer) < length; {
		have := len(r.buffer)
		if have == cap(r.buffer) {
			room := max(2*have, 32<<10)
			if err := r.conn.reserve(room); err != nil {
				return err
			}
			r.buffer = append(make([]byte, 0, room), r.buffer...)
		}
		r.buffer = r.buffer[:min(cap(r.buffer), length)]
		if _, err := io.ReadFull(r.in, r.buffer[have:]); err != nil {
			return errIncomplete
		}
	}
	return nil
}

// readTrailers needs no error: a checksum that was announced and is missing won't match.
func (r *chunkReader) readTrailers() {
	for range len(checksums) + 1 {
		line, _ := r.line()
		name, value, ok := strings.Cut(line, ":")
		if !ok {
			return
		}
		if strings.EqualFold(name, r.trailer.Get("X-Amz-Trailer")) {
			r.trailer.Set(name, strings.TrimSpace(value))
		}
	}
}

func (r *chunkReader) line() (string, error) {
	line, err := r.in.ReadSlice('\n')
	return strings.TrimRight(string(line), "\r\n"), err
}
