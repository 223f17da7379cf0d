//go:build unix

package httpapi

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/quota"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/issuer"
)

// tokenShelf is as much of a catalog as new tokens need.
type tokenShelf struct {
	auth.Catalog
	mu      sync.Mutex
	records [][]byte
}

func (*tokenShelf) RequireFormat(context.Context, table.Format, string) error { return nil }

func (s *tokenShelf) TokenChanges(_ context.Context, known catalog.TokenCursor) (catalog.TokenChanges, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return catalog.TokenChanges{Cursor: catalog.TokenCursor{Revision: int64(len(s.records))}, Made: s.records[known.Revision:]}, nil
}

func (s *tokenShelf) PutToken(_ context.Context, _, _ catalog.TokenID, record []byte) (catalog.TokenOutcome, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.records = append(s.records, record)
	return catalog.TokenChanged, nil
}

// BenchmarkWriteByToken takes a write of five rows from a socket to its submission, from 256 depots in turn.
// Its CPU includes the client's. auth's BenchmarkToken shows a million of them.
func BenchmarkWriteByToken(b *testing.B) {
	keyring := auth.NewKeyring(testToken, nil, new(tokenShelf))
	stored := func(t auth.Token) string {
		secret, err := keyring.Create(b.Context(), testToken, &t)
		if err != nil {
			b.Fatal(err)
		}
		return secret
	}
	provider := issuer.Start(time.Hour)
	defer provider.Close()
	_, config := newFake()
	var err error
	rules := []byte(`[{"claim": "groups", "has": "depots", "right": "append"}]`)
	if keyring.Issuer, err = auth.NewIssuer(auth.IssuerConfig{URL: provider.URL, Audience: issuer.Audience, Rules: rules, CacheBytes: 1 << 30, Log: config.Log}); err != nil {
		b.Fatal(err)
	}
	go keyring.Run(b.Context())
	b.Run("stored", func(b *testing.B) {
		writeWith(b, keyring, func(name string) string { return stored(auth.Token{Name: name, Right: auth.Append}) })
	})
	b.Run("confined", func(b *testing.B) {
		writeWith(b, keyring, func(name string) string {
			return stored(auth.Token{Name: name, Right: auth.Append, Where: table.Where{Column: "grams", Value: "7"}})
		})
	})
	b.Run("jwt", func(b *testing.B) {
		writeWith(b, keyring, func(name string) string {
			return provider.Sign(name, issuer.Claims{"groups": []string{"depots"}, "depot_id": name})
		})
	})
}

func writeWith(b *testing.B, keyring *auth.Keyring, newToken func(name string) string) {
	_, config := newFake()
	config.Writes, config.Auth = nullWrites{config.Writes}, keyring
	config.Quotas = quota.New(quota.Config{Auth: keyring, Room: func() int64 { return 1 << 50 }})
	address, conns := strings.TrimPrefix(listen(b, newServer(New(config))), "http://"), make([]net.Conn, 256)
	requests, body, answers := make([][]byte, len(conns)), strings.Repeat(`{"parcel":"HG123456789","grams":7}`+"\n", 5), bufio.NewReader(nil)
	write := func(i int) {
		_, _ = conns[i%len(conns)].Write(requests[i%len(conns)])
		answers.Reset(conns[i%len(conns)])
		if answer, err := answers.ReadSlice('}'); err != nil || !strings.Contains(string(answer[:20]), "200 OK") {
			b.Fatalf("%s: %v", answer, err)
		}
	}
	for i := range requests {
		requests[i] = fmt.Appendf(nil, "POST /v1/tables/scans/rows HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nIdempotency-Key: k\r\nContent-Length: %d\r\n\r\n%s",
			newToken(fmt.Sprint("depot-", i)), len(body), body)
	}
	for i := range requests {
		conn, err := net.Dial("tcp", address)
		if conns[i] = conn; err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { conn.Close() })
		write(i)
	}
	cpu := func() time.Duration {
		var usage syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := cpu()
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		write(i)
	}
	b.ReportMetric(float64(cpu()-before)/float64(b.N), "cpu-ns/op")
}
