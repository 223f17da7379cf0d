package etcd_test

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
)

func TestBothPortsAdmitOnlyMembers(t *testing.T) {
	catalog := etcdtest.Start(t)
	address := strings.TrimPrefix(catalog.Endpoints[0], "https://")
	host, port, _ := net.SplitHostPort(address)
	n, _ := strconv.Atoi(port)
	peerAddress := net.JoinHostPort(host, strconv.Itoa(n+1))

	stranger, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	forged := &tls.Config{InsecureSkipVerify: true, GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &stranger.ClientTLS().Certificates[0], nil
	}}
	for _, c := range []struct {
		name, scheme string
		tls          *tls.Config
		admitted     bool
	}{
		{"member", "https://", catalog.TLS, true},
		{"plain text", "http://", nil, false},
		{"no certificate", "https://", &tls.Config{InsecureSkipVerify: true}, false},
		{"another secret", "https://", forged, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			patience := time.Second
			if c.admitted {
				patience = time.Minute
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			client, err := clientv3.New(clientv3.Config{Endpoints: []string{c.scheme + address}, TLS: c.tls, Logger: zap.NewNop()})
			if err != nil {
				t.Fatal(err)
			}
			defer client.Close()
			if _, err := client.Put(ctx, "k", "v"); (err == nil) != c.admitted {
				t.Errorf("the client port: %v", err)
			}

			web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}, Timeout: patience}
			response, err := web.Get(c.scheme + peerAddress + "/members")
			if err == nil {
				defer response.Body.Close()
			}
			if (err == nil && response.StatusCode == http.StatusOK) != c.admitted {
				t.Errorf("the peer port: %v, %v", response, err)
			}
		})
	}
}

func TestBothPortsBoundTheirHandshakes(t *testing.T) {
	catalog := etcdtest.Start(t)
	host, port, _ := net.SplitHostPort(strings.TrimPrefix(catalog.Endpoints[0], "https://"))
	first, _ := strconv.Atoi(port)
	for _, port := range []int{first, first + 1} {
		conns := make([]net.Conn, 600)
		for i := range conns {
			conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", net.JoinHostPort(host, strconv.Itoa(port)))
			if err != nil {
				t.Fatal(err)
			}
			conns[i] = conn
			t.Cleanup(func() { _ = conn.Close() })
		}
		if err := tls.Client(conns[len(conns)-1], catalog.TLS).HandshakeContext(t.Context()); err != nil {
			t.Errorf("port %d kept a member out: %v", port, err)
		}
		if tls.Client(conns[0], catalog.TLS).HandshakeContext(t.Context()) == nil {
			t.Errorf("port %d has kept all of %d silent connections", port, len(conns))
		}
	}
}

func TestLargeTransactionsComeWithEntriesInProportion(t *testing.T) {
	catalog := etcdtest.Start(t)
	client, err := clientv3.New(clientv3.Config{Endpoints: catalog.Endpoints, TLS: catalog.TLS, Logger: zap.NewNop()})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	const swaps, size, meanEntry = 10, 640 << 10, 16 << 10
	var last *clientv3.TxnResponse
	for range swaps {
		if last, err = client.Txn(t.Context()).Then(clientv3.OpPut("k", strings.Repeat("v", size))).Commit(); err != nil {
			t.Fatal(err)
		}
	}
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		status, err := client.Status(t.Context(), catalog.Endpoints[0])
		switch {
		case err != nil:
			t.Fatal(err)
		case status.Header.Revision != last.Header.Revision:
			t.Fatalf("the revision has moved from %d to %d", last.Header.Revision, status.Header.Revision)
		case status.RaftAppliedIndex >= swaps*size/meanEntry:
			return
		case time.Since(began) > 30*time.Second:
			t.Fatalf("%d KiB are in %d entries of the log", swaps*size>>10, status.RaftAppliedIndex)
		}
	}
}
