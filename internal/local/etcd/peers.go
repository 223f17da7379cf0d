package etcd

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

// etcd would open the port for the other members itself, but it puts no bound on the connections that have yet to show
// a certificate, and takes no listener of ours. So this file does what it would, with the same parts and timeouts.

// peerListener yields the connections of members.
type peerListener struct {
	net.Listener
	waiting *socket.Handshakes
}

func listenForPeers(address string, info transport.TLSInfo, beforeSending func()) (net.Listener, error) {
	plain, err := transport.NewTimeoutListener(address, "http", nil, rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout)
	if err != nil {
		return nil, err
	}
	waiting := &socket.Handshakes{Limit: maxHandshakes}
	info.MinVersion = tls.VersionTLS13
	info.HandshakeFailure = func(c *tls.Conn, _ error) { waiting.End(c.NetConn()) }
	greeted, err := transport.NewTLSListener(counting{heralded{plain, beforeSending}, waiting}, &info)
	if err != nil {
		return nil, errors.Join(err, plain.Close())
	}
	return peerListener{greeted, waiting}, nil
}

func (l peerListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if greeted, ok := c.(*tls.Conn); ok {
		l.waiting.End(greeted.NetConn())
	}
	return c, err
}

// withCurrentMembers refuses to list the catalog's members unless this one is up to date. A member with an empty disk takes
// its id from the first list that it gets, and an outdated one would give it the id of the member that it has replaced.
func withCurrentMembers(next http.Handler, e *embed.Etcd) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/members" {
			ctx, cancel := context.WithTimeout(r.Context(), requestTimeout)
			defer cancel()
			if e.Server.Lead() == 0 || e.Server.LinearizableReadNotify(ctx) != nil {
				http.Error(w, "this member may be behind", http.StatusServiceUnavailable)
				return
			}
		}
		next.ServeHTTP(w, r)
	})
}

// servePeers returns the function that closes the port.
func servePeers(port net.Listener, e *embed.Etcd) func() {
	server := &http.Server{
		Handler:     withCurrentMembers(etcdhttp.NewPeerHandler(e.GetLogger(), e.Server), e),
		ReadTimeout: 5 * time.Minute, ErrorLog: log.New(io.Discard, "", 0),
	}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_ = server.Serve(port) // It closes the port.
	}()
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_ = server.Shutdown(ctx) // A member whose request is cut off sends it again.
		<-ended
	}
}
