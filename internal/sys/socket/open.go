package socket

import (
	"net"
	"sync"
	"sync/atomic"
)

// Open counts a client's connections to one service. A service that restarts ends them all.
type Open struct {
	// Parted is called whenever the last one is closed.
	Parted func()
	count  atomic.Int64
}

// Add returns conn, which counts until it is closed.
func (o *Open) Add(conn net.Conn) net.Conn {
	o.count.Add(1)
	return &opened{conn, sync.OnceFunc(func() {
		if o.count.Add(-1) == 0 {
			o.Parted()
		}
	})}
}

type opened struct {
	net.Conn
	ended func()
}

func (c *opened) Close() error {
	c.ended()
	return c.Conn.Close()
}
