package store

import (
	"context"
	"crypto/tls"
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
func (e *exchange) transmit(req *http.Request) (*http.Response, error) {
	ctx := req.Context()
	resp, err := e.gateway.transport.RoundTrip(req.WithContext(context.WithValue(ctx, turnKey{}, func() error {
		e.awaitsTurn.Store(true)
		defer e.awaitsTurn.Store(false)
		return e.gateway.silence.awaitTurn(ctx, e.pace.allowance(0))
	})))
	// To refuse or close a connection is an answer too.
	if failure, ok := errors.AsType[net.Error](err); err == nil || ctx.Err() == nil && (!ok || !failure.Timeout()) {
		e.gateway.silence.end()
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

// gatewayOpener returns a function that makes gateways, which share one bound on patient dials.
func gatewayOpener(localIP net.IP, authorities *tls.Config, beforeSending func() error) func(address string) *gateway {
	patient, hasty := socket.NewDialer(localIP, connectWait), socket.NewDialer(localIP, attemptTimeout)
	dials := semaphore.NewWeighted(patientDials)
	dial := gated(func(ctx context.Context, network, address string) (net.Conn, error) {
		if !dials.TryAcquire(1) {
			return hasty.DialContext(ctx, network, address)
		}
		defer dials.Release(1)
		return patient.DialContext(ctx, network, address)
	}, beforeSending)
	return func(address string) *gateway {
		g := &gateway{address: address}
		g.transport = newTransport(authorities.Clone(), inTurn(&g.silence, func(ctx context.Context, network, name string) (net.Conn, error) {
			if _, port, _ := net.SplitHostPort(name); address != "" {
				name = net.JoinHostPort(address, port)
			}
			return dial(ctx, network, name)
		}))
		return g
	}
}

func newTransport(authorities *tls.Config, dial dialFunc) *http.Transport {
	return &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         dial,
		TLSClientConfig:     authorities,
		TLSHandshakeTimeout: connectWait,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     15 * time.Second, // Amazon hangs up after about 20.
		DisableCompression:  true,
		WriteBufferSize:     16 << 10, // A small PUT leaves in one system call.
		ReadBufferSize:      8 << 10,
	}
}
