package objects

import (
	"errors"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/store"
)

// A session is named after the token that it was made for and that token's array, and nodes tell the store of each that is revoked.
// The store notes that as a hidden, empty object in the form of an upload. So dropAbandoned takes the note away,
// and by then all keys that were made before it have expired. None are made while it is there.

const _ = uint64(abandonedAfter - store.KeyLife)

func revocationKey(holder string) string { return uploadFolder("revoked-" + holder) }

// isRevoked takes the names of one session, of which any may be empty.
func (s *Server) isRevoked(names ...string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		if name == "" {
			return false
		}
		_, found := s.disk.Stat(revocationKey(name))
		return found
	})
}

// revoke takes the names of sessions, one on each line.
func (s *Server) revoke(c *call) error {
	if c.policy != nil {
		return errDenied
	}
	body, err := io.ReadAll(io.LimitReader(c.body, maxSTSRequest+1))
	if err != nil {
		return err
	} else if len(body) > maxSTSRequest {
		return errArgument
	}
	var puts errgroup.Group // They share their syncs.
	for holder := range strings.FieldsSeq(string(body)) {
		if !s.isRevoked(holder) { // Every node tells of it.
			puts.Go(func() error {
				_, err := s.disk.Put(revocationKey(holder), strings.NewReader(""), 0, nil)
				return err
			})
		}
	}
	return c.answerEmpty(puts.Wait())
}

// unlessRevoked is a body that cannot be finished after its keys have been revoked.
type unlessRevoked struct {
	io.Reader
	server *Server
	keys   *account
}

func (r unlessRevoked) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	switch {
	case !errors.Is(err, io.EOF):
	case n > 0:
		return n, nil // io.ReadFull drops an error that comes with the last bytes.
	case r.server.isRevoked(r.keys.holder, r.keys.array):
		return 0, errRevoked
	}
	return n, err
}
