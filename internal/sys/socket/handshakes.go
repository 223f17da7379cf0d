package socket

import (
	"net"
	"net/netip"
	"slices"
	"sync"
)

// Handshakes bounds the connections that have yet to show a member's certificate. A new one is never
// turned away, or a stranger who held every place could keep a restarted node out. The host with most loses its oldest.
type Handshakes struct {
	Limit int

	mu     sync.Mutex
	count  int
	byHost map[netip.Addr][]net.Conn // oldest first
}

func hostOf(conn net.Conn) netip.Addr {
	address, _ := conn.RemoteAddr().(*net.TCPAddr)
	return address.AddrPort().Addr()
}

// Begin counts a connection that has just been accepted.
func (h *Handshakes) Begin(conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.count == h.Limit {
		var most []net.Conn
		for _, conns := range h.byHost {
			if len(conns) > len(most) {
				most = conns
			}
		}
		_ = most[0].Close()
		h.remove(most[0])
	}
	if h.byHost == nil {
		h.byHost = map[netip.Addr][]net.Conn{}
	}
	host := hostOf(conn)
	h.byHost[host], h.count = append(h.byHost[host], conn), h.count+1
}

// End must follow Begin, whether the handshake has succeeded or not.
func (h *Handshakes) End(conn net.Conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.remove(conn)
}

func (h *Handshakes) remove(conn net.Conn) {
	host := hostOf(conn)
	if i := slices.Index(h.byHost[host], conn); i >= 0 {
		h.byHost[host], h.count = slices.Delete(h.byHost[host], i, i+1), h.count-1
	}
	if len(h.byHost[host]) == 0 {
		delete(h.byHost, host)
	}
}
