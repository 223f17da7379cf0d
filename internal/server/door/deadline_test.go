package door

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func TestADeadlineThatHasBeenMovedOnEndsNoReadAndNoWrite(t *testing.T) {
	for _, later := range []time.Time{{}, time.Now().Add(time.Hour)} {
		client, server := net.Pipe()
		c, _ := New(Config{}).Open(t.Context(), server)
		c.SetDeadline(longAgo)
		c.SetDeadline(later)
		go io.Copy(client, client)
		if _, err := c.Write([]byte("echo")); err != nil {
			t.Errorf("the write got %v", err)
		} else if err := c.Await(); err != nil {
			t.Errorf("the read got %v", err)
		}
		c.Close()
	}
}

func TestTheLastDeadlineHoldsWhetherItIsEarlierOrLater(t *testing.T) {
	for _, first := range []time.Time{{}, longAgo, time.Now().Add(time.Hour)} {
		_, server := net.Pipe()
		c, _ := New(Config{}).Open(t.Context(), server)
		last := time.Now().Add(5 * time.Millisecond)
		c.SetDeadline(first)
		c.SetDeadline(last)
		_, writeErr := c.Write([]byte("unread"))
		if readErr := c.Await(); !errors.Is(writeErr, os.ErrDeadlineExceeded) || !errors.Is(readErr, os.ErrDeadlineExceeded) || time.Now().Before(last) {
			t.Errorf("after %v, the write got %v and the read %v", first, writeErr, readErr)
		}
		c.Close()
	}
}

func TestAWriteGoesOnWhereAFormerDeadlineHasStoppedIt(t *testing.T) {
	client, server := net.Pipe()
	c, _ := New(Config{}).Open(t.Context(), server)
	go func() {
		defer c.Close()
		c.Write([]byte("one, two"))
	}()
	start := make([]byte, len("one"))
	io.ReadFull(client, start)
	c.wire.outlet.nudge()
	if rest, _ := io.ReadAll(client); string(start)+string(rest) != "one, two" {
		t.Errorf("the client got %q and %q", start, rest)
	}
}
