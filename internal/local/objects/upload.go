package objects

import (
	"crypto/md5"
	"crypto/rand"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects/disk"
	"github.com/turntable-db/turntable/internal/store"
)

// A multipart upload is a folder of hidden objects, which makes it as durable as any other:
// uploadsPrefix + ID + "/" holds the object's key, and the parts follow it by number.
// An ID starts with the time, so the oldest uploads sort first.
const (
	uploadsPrefix = "\x00"
	afterUploads  = uploadsPrefix + "\xff"

	maxParts = 10000
	// An upload is abandoned once it has had no new part for so long. The parts that a dead node
	// leaves may have values that must be erased within the hour.
	abandonedAfter = 30 * time.Minute
)

func uploadFolder(id string) string { return uploadsPrefix + id + "/" }

func partKey(folder string, number int) string { return fmt.Sprintf("%s%05d", folder, number) }

func (s *Server) routeUpload(c *call) error {
	if c.r.Method == http.MethodPost && c.query.Has("uploads") {
		return s.beginUpload(c)
	}
	if c.r.Method == http.MethodGet || c.r.Method == http.MethodHead || c.r.Header.Get(copySourceHeader) != "" {
		return errNotImplemented
	}
	folder := uploadFolder(c.query.Get("uploadId"))
	if info, ok := s.disk.Stat(folder); !ok || info.MD5 != md5.Sum([]byte(c.key)) {
		return errNoSuchUpload
	}
	switch c.r.Method {
	case http.MethodPut:
		number, err := strconv.Atoi(c.query.Get("partNumber"))
		if err != nil || number < 1 || number > maxParts {
			return errArgument
		}
		return s.put(c, partKey(folder, number), nil)
	case http.MethodPost:
		return s.completeUpload(c, folder)
	case http.MethodDelete:
		return c.answerEmpty(s.dropUpload(folder))
	}
	return errNotImplemented
}

func (s *Server) beginUpload(c *call) error {
	id := fmt.Sprintf("%012x%s", time.Now().Unix(), rand.Text())
	if _, err := s.write(c, uploadFolder(id), strings.NewReader(c.key), int64(len(c.key)), nil); err != nil {
		return err
	}
	return c.answer("InitiateMultipartUploadResult", struct {
		Bucket, Key string
		UploadID    string `xml:"UploadId"`
	}{store.DefaultBucket, c.key, id})
}

// contents returns the hidden objects of one upload.
func (s *Server) contents(folder string) []disk.Listed {
	page, _ := s.disk.List(folder, "", "", maxParts+1)
	return page
}

func (s *Server) dropUpload(folder string) error {
	var keys []string
	for _, item := range s.contents(folder) {
		keys = append(keys, item.Key)
	}
	return s.disk.Delete(keys...)
}

// dropAbandoned looks at every upload, since an engine can keep many open. A failure waits for the next call.
func (s *Server) dropAbandoned() {
	recent := func(item disk.Listed) bool { return time.Since(modified(item.Info)) < abandonedAfter }
	for after, more := "", true; more; {
		var folders []disk.Listed
		folders, more = s.disk.List(uploadsPrefix, "/", after, maxKeys)
		for _, folder := range folders {
			after = folder.Key
			if slices.ContainsFunc(s.contents(folder.Key), recent) {
				continue
			}
			if err := s.dropUpload(folder.Key); err != nil {
				slog.Warn("could not drop an abandoned upload", "error", err)
			}
		}
	}
}

// completeUpload copies the parts into one object. That writes the bytes twice, and leaves
// reading, checking and reclaiming with only one kind of object.
func (s *Server) completeUpload(c *call, folder string) error {
	var ask struct {
		Part []struct {
			PartNumber int
			ETag       string
		}
	}
	if err := c.readXML(&ask); err != nil {
		return err
	}
	var size int64
	for i, p := range ask.Part {
		info, ok := s.disk.Stat(partKey(folder, p.PartNumber))
		if !ok || !hasETag(p.ETag, info) || i > 0 && p.PartNumber <= ask.Part[i-1].PartNumber {
			return errInvalidPart
		}
		size += info.Size
	}
	info, err := s.putFrom(c, size, func(w io.Writer) (err error) {
		for i := 0; i < len(ask.Part) && err == nil; i++ {
			err = writePart(w, s.disk, partKey(folder, ask.Part[i].PartNumber), ask.Part[i].ETag)
		}
		return err
	})
	if err != nil {
		return err
	}
	if err := s.dropUpload(folder); err != nil {
		c.log(err) // The object is there, and the parts will go when they are old.
	}
	return c.answer("CompleteMultipartUploadResult", struct{ Bucket, Key, ETag string }{store.DefaultBucket, c.key, etag(info)})
}

func writePart(w io.Writer, d *disk.Disk, key, tag string) error {
	part, err := d.Get(key)
	if err != nil {
		return err
	}
	defer part.Close()
	if !hasETag(tag, part.Info) {
		return errInvalidPart // It was uploaded again just now.
	}
	return part.WriteRange(w, 0, part.Size)
}
