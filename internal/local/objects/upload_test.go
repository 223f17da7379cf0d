package objects

import (
	"context"
	"net"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"
)

// deserted is a listener to which no one connects.
type deserted struct {
	net.Listener
	closed chan struct{}
}

func (l deserted) Accept() (net.Conn, error) {
	<-l.closed
	return nil, net.ErrClosed
}

func (l deserted) Close() error {
	close(l.closed)
	return nil
}

func TestAnAbandonedUploadGoesAlthoughNoOtherBegins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := Open(Config{Dir: t.TempDir(), Keys: Keys{"access", "secret"}})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go s.Serve(ctx, deserted{closed: make(chan struct{})})
		addPart := func(id string, number int) {
			if _, err := s.disk.Put(partKey(uploadFolder(id), number), strings.NewReader("x"), 1, nil); err != nil {
				t.Fatal(err)
			}
		}
		addPart("abandoned", 1)
		for number := range 4 {
			addPart("slow", number+1)
			time.Sleep(10 * time.Minute)
		}
		if left, _ := s.disk.List(uploadsPrefix, "", "", 10); len(left) != 4 || left[0].Key != partKey(uploadFolder("slow"), 1) {
			t.Errorf("the store has %v, and should have just the parts of the slow upload", left)
		}
	})
}

func TestManyOpenUploadsHideNoAbandonedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := Open(Config{Dir: t.TempDir(), Keys: Keys{"access", "secret"}})
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		var puts errgroup.Group
		begin := func(id string) {
			puts.Go(func() error {
				_, err := s.disk.Put(uploadFolder(id), strings.NewReader("k"), 1, nil)
				return err
			})
		}
		begin("sorts last")
		time.Sleep(abandonedAfter + time.Minute)
		for i := range maxKeys {
			begin(strconv.Itoa(i))
		}
		if err := puts.Wait(); err != nil {
			t.Fatal(err)
		}
		s.dropAbandoned()
		if _, kept := s.disk.Stat(uploadFolder("sorts last")); kept {
			t.Error("the abandoned upload is still there")
		}
	})
}
