package store

import (
	"context"
	"net"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

// net/http goes on making a connection when its request has ended, and keeps it for the next. That may take
// connectWait. Only patientDials wait so long at once, or a silent store would use up the node's sockets.
const connectWait, patientDials = 20 * time.Second, 64

func newTransport(localIP net.IP) *http.Transport {
	patient, hasty := socket.NewDialer(localIP, connectWait), socket.NewDialer(localIP, attemptTimeout)
	dials := semaphore.NewWeighted(patientDials)
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			if !dials.TryAcquire(1) {
				return hasty.DialContext(ctx, network, address)
			}
			defer dials.Release(1)
			return patient.DialContext(ctx, network, address)
		},
		TLSHandshakeTimeout: connectWait,
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     15 * time.Second, // Amazon hangs up after about 20.
		DisableCompression:  true,
		WriteBufferSize:     16 << 10, // A small PUT leaves in one system call.
		ReadBufferSize:      8 << 10,
	}
}
