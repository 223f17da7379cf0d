package store

import (
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

// net/http goes on making a connection when its request has ended, and keeps it for the next. That may take
// connectWait. Only patientDials wait so long at once, or a silent store would use up the node's sockets.
const connectWait, patientDials = 20 * time.Second, 64

type dialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// turnKey is the key of a function that waits for a request's turn to dial. A dial has its request's values, but does not end with it.
type turnKey struct{}

// transmit sends an exchange's request, and has it wait for its turn if it needs a connection to a silent store.
func (s *S3) transmit(e *exchange, req *http.Request) (*http.Response, error) {
	ctx := req.Context()
	resp, err := s.transport.RoundTrip(req.WithContext(context.WithValue(ctx, turnKey{}, func() error {
		e.awaitsTurn.Store(true)
		defer e.awaitsTurn.Store(false)
		return s.silence.awaitTurn(ctx, e.pace.allowance(0))
	})))
	// To refuse or close a connection is an answer too.
	if failure, ok := errors.AsType[net.Error](err); err == nil || ctx.Err() == nil && (!ok || !failure.Timeout()) {
		s.silence.end()
	}
	return resp, err
}

// inTurn leaves alone the dials of the AWS SDK, which may be to another host.
func inTurn(silence *silence, dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		awaitTurn, ok := ctx.Value(turnKey{}).(func() error)
		if !ok {
			return dial(ctx, network, address)
		}
		if err := awaitTurn(); err != nil {
			return nil, err
		}
		conn, err := dial(ctx, network, address)
		if err == nil {
			silence.connected()
		}
		return conn, err
	}
}

func newTransport(localIP net.IP, silence *silence) *http.Transport {
	patient, hasty := socket.NewDialer(localIP, connectWait), socket.NewDialer(localIP, attemptTimeout)
	dials := semaphore.NewWeighted(patientDials)
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: inTurn(silence, func(ctx context.Context, network, address string) (net.Conn, error) {
			if !dials.TryAcquire(1) {
				return hasty.DialContext(ctx, network, address)
			}
			defer dials.Release(1)
			return patient.DialContext(ctx, network, address)
		}),
		TLSHandshakeTimeout: connectWait,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     15 * time.Second, // Amazon hangs up after about 20.
		DisableCompression:  true,
		WriteBufferSize:     16 << 10, // A small PUT leaves in one system call.
		ReadBufferSize:      8 << 10,
	}
}
