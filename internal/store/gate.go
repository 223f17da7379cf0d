package store

import (
	"context"
	"errors"
	"net"
)

// gated returns connections that call gate before each write. A check before a request would leave a long time in which
// the process can be paused: it has yet to sign, dial, send the body and perhaps try again.
func gated(dial dialFunc, gate func() error) dialFunc {
	if gate == nil {
		return dial
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return gatedConn{conn, gate}, nil
	}
}

type gatedConn struct {
	net.Conn
	gate func() error
}

func (c gatedConn) Write(b []byte) (int, error) {
	if err := c.gate(); err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}

// IsRefused reports whether the store has answered a request with an error that the same request would get again.
func IsRefused(err error) bool {
	refused, ok := errors.AsType[*refusal](err)
	return ok && !refused.passing()
}
