package store

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// outage is a store in virtual time. Until over is closed, it leaves its connections to fault.
type outage struct {
	*S3
	over          chan struct{}
	dials, stored atomic.Int64
}

type dialFault func(*outage) (net.Conn, error)

func answerAfter(wake <-chan struct{}) net.Conn {
	client, server := net.Pipe()
	go func() {
		gone := make(chan struct{})
		defer close(gone)
		for requests := bufio.NewReader(server); ; {
			if _, err := http.ReadRequest(requests); err != nil {
				return
			}
			go func() {
				select {
				case <-wake:
					_, _ = io.WriteString(server, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
				case <-gone:
				}
			}()
		}
	}()
	return client
}

func (o *outage) pause() (net.Conn, error) { return answerAfter(o.over), nil }
func (*outage) swallow() (net.Conn, error) { return answerAfter(nil), nil }

func (*outage) cutOff() (net.Conn, error) {
	time.Sleep(attemptTimeout)
	return nil, os.ErrDeadlineExceeded
}

func (o *outage) hangThenDie() (net.Conn, error) {
	if o.dials.Load() < 50 {
		return o.swallow()
	}
	return nil, syscall.ECONNREFUSED
}

// afterOutage calls check at the end of an outage, with ten uploads a second throughout.
func afterOutage(t *testing.T, lasts time.Duration, fault dialFault, check func(*testing.T, *outage)) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_ENDPOINT_URL_STS", "http://127.0.0.1:1")
	synctest.Test(t, func(t *testing.T) {
		s, err := Open(t.Context(), Config{URL: "http://127.0.0.1:1/bucket", AccessKey: "a", SecretKey: "s"})
		if err != nil {
			t.Fatal(err)
		}
		o := &outage{S3: s, over: make(chan struct{})}
		s.gateways.byName.transport.DialContext = inTurn(&s.gateways.byName.silence, func(context.Context, string, string) (net.Conn, error) {
			o.dials.Add(1)
			select {
			case <-o.over:
				return answerAfter(o.over), nil
			default:
				return fault(o)
			}
		})
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				go func() {
					if s.Put(ctx, "key", nil) == nil {
						o.stored.Add(1)
					}
				}()
			}
		}()
		time.Sleep(lasts)
		close(o.over)
		check(t, o)
		stop()
		time.Sleep(2 * longestWait) // for the requests that linger
		s.Close()
	})
}

func TestAStoreThatHangsIsLeftFewConnections(t *testing.T) {
	afterOutage(t, 70*time.Second, (*outage).pause, func(t *testing.T, o *outage) {
		if dials := o.dials.Load(); dials > 100 {
			t.Errorf("%d connections wait", dials)
		}
	})
}

func TestUploadsResumeSoonAfterAnOutage(t *testing.T) {
	for name, c := range map[string]struct {
		fault  dialFault
		within time.Duration
	}{
		"paused":                   {(*outage).pause, time.Millisecond},
		"cut off":                  {(*outage).cutOff, 150 * time.Millisecond},
		"killed after it had hung": {(*outage).hangThenDie, 150 * time.Millisecond},
		"its requests were lost":   {(*outage).swallow, longestDialPause + time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			afterOutage(t, 2*time.Minute, c.fault, func(t *testing.T, o *outage) {
				if time.Sleep(c.within); o.stored.Load() == 0 {
					t.Errorf("nothing was stored within %v", c.within)
				}
				for range 2 {
					if left, _ := o.gateways.byName.silence.takeTurn(attemptTimeout); left > 0 {
						t.Errorf("a dial still waits %v", left)
					}
				}
			})
		})
	}
}
