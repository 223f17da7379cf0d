package objects

import (
	"encoding/hex"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects/disk"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const copySourceHeader = "X-Amz-Copy-Source"

func etag(info disk.Info) string { return `"` + hex.EncodeToString(info.MD5[:]) + `"` }

// hasETag reports whether an If-Match or If-None-Match header names the object.
func hasETag(header string, info disk.Info) bool {
	return header == "*" || strings.Contains(header, hex.EncodeToString(info.MD5[:]))
}

func modified(info disk.Info) time.Time {
	return time.Unix(0, info.Modified).UTC().Truncate(time.Second)
}

// condition returns what the request demands of the object that it would replace, or nil.
func (c *call) condition() disk.Condition {
	match, noneMatch := c.r.Header.Get("If-Match"), c.r.Header.Get("If-None-Match")
	if match == "" && noneMatch == "" {
		return nil
	}
	return func(current disk.Info, exists bool) bool {
		return (match == "" || exists && hasETag(match, current)) && !(exists && hasETag(noneMatch, current))
	}
}

// mayUseReserve reports whether a full store still takes the call's object. Deletes, retention and
// erasure must write before they free anything. Only nodes do those, and others can choose any name.
func (c *call) mayUseReserve() bool {
	if c.policy != nil {
		return false
	}
	if p := store.Purpose(c.r.Header.Get(store.PurposeHeader)); p != "" {
		return p == store.Freeing
	}
	return table.IsMaintenanceKey(c.key)
}

// write stores the call's object, or a part of it, under key.
func (s *Server) write(c *call, key string, body io.Reader, size int64, condition disk.Condition) (disk.Info, error) {
	if c.mayUseReserve() {
		return s.disk.PutForMaintenance(key, body, size, condition)
	}
	return s.disk.Put(key, body, size, condition)
}

func (s *Server) put(c *call, key string, condition disk.Condition) error {
	if c.size < 0 {
		return errNoLength
	} else if c.size > maxBody {
		return errTooLarge
	}
	info, err := s.write(c, key, c.body, c.size, condition)
	if err == nil {
		c.w.Header()["ETag"] = []string{etag(info)}
	}
	return err
}

func (s *Server) copy(c *call) error {
	source, err := url.PathUnescape(c.r.Header.Get(copySourceHeader))
	source, inBucket := strings.CutPrefix(strings.TrimPrefix(source, "/"), store.DefaultBucket+"/")
	if err != nil || !inBucket || !validKey(source) {
		return errNoSuchKey
	} else if !c.may(store.ActionGet, source) {
		return errDenied
	}
	o, err := s.disk.Get(source)
	if err != nil {
		return err
	}
	defer o.Close()
	info, err := s.putFrom(c, o.Size, func(w io.Writer) error { return o.WriteRange(w, 0, o.Size) })
	if err != nil {
		return err
	}
	return c.answer("CopyObjectResult", struct {
		ETag         string
		LastModified time.Time
	}{etag(info), modified(info)})
}

// putFrom stores under the call's key what write writes.
func (s *Server) putFrom(c *call, size int64, write func(io.Writer) error) (disk.Info, error) {
	r, w := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		w.CloseWithError(write(w))
	}()
	info, err := s.write(c, c.key, r, size, c.condition())
	r.CloseWithError(err)
	<-written
	return info, err
}

func (s *Server) get(c *call) error {
	o, err := s.disk.Get(c.key)
	if err != nil {
		return err
	}
	defer o.Close()
	if match := c.r.Header.Get("If-Match"); match != "" && !hasETag(match, o.Info) {
		return errPrecondition
	}
	o.Unchecked = c.policy == nil && c.r.Header[store.EvenIfDamagedHeader] != nil // Engines' keys never get such bytes.
	header := c.w.Header()
	header["ETag"] = []string{etag(o.Info)}
	header["Last-Modified"] = []string{modified(o.Info).Format(http.TimeFormat)}
	header["Content-Type"] = []string{"application/octet-stream"}
	header["Accept-Ranges"] = []string{"bytes"}
	if hasETag(c.r.Header.Get("If-None-Match"), o.Info) {
		c.w.WriteHeader(http.StatusNotModified)
		return nil
	}

	out, offset, length := &lateHeader{w: c.w, status: http.StatusOK}, int64(0), o.Size
	if span := c.r.Header.Get("Range"); span != "" {
		if offset, length, err = parseRange(span, o.Size); err != nil {
			return err
		}
		out.status = http.StatusPartialContent
		header["Content-Range"] = []string{"bytes " + itoa(offset) + "-" + itoa(offset+length-1) + "/" + itoa(o.Size)}
	} else if c.r.Header.Get("X-Amz-Checksum-Mode") == "ENABLED" && !o.Unchecked {
		header[store.ChecksumHeader] = []string{store.Checksum(o.CRC32C)}
	}
	header["Content-Length"] = []string{itoa(length)}
	if c.r.Method == http.MethodHead {
		c.w.WriteHeader(out.status)
		return nil
	}
	if s.suspects.has(c.key) {
		if err := o.WriteRange(io.Discard, offset, length); err != nil {
			return err
		}
	}
	if err = o.WriteRange(out, offset, length); err != nil && out.sent {
		// Falling short of Content-Length breaks the connection, which is how the client is told.
		if !out.failed {
			c.log(err)
			s.suspects.add(c.key)
		}
		return nil
	}
	return err
}

// lateHeader holds the status back until there are good bytes to send.
type lateHeader struct {
	w            http.ResponseWriter
	status       int
	sent, failed bool
}

func (l *lateHeader) Write(p []byte) (int, error) {
	if !l.sent {
		l.sent = true
		l.w.WriteHeader(l.status)
	}
	n, err := l.w.Write(p)
	l.failed = err != nil
	return n, err
}

func itoa(n int64) string { return strconv.FormatInt(n, 10) }

// parseRange takes the one range that S3 allows: bytes=FIRST-LAST, bytes=FIRST- or bytes=-COUNT.
func parseRange(header string, size int64) (offset, length int64, err error) {
	span, isBytes := strings.CutPrefix(header, "bytes=")
	from, to, hasDash := strings.Cut(span, "-")
	first, badFirst := strconv.ParseInt(from, 10, 64)
	last, badLast := strconv.ParseInt(to, 10, 64)
	switch {
	case from == "":
		first, last, badFirst = size-min(last, size), size-1, nil
	case to == "":
		last, badLast = size-1, nil
	}
	last = min(last, size-1)
	if !isBytes || !hasDash || badFirst != nil || badLast != nil || first < 0 || first > last {
		return 0, 0, errRange
	}
	return first, last - first + 1, nil
}
