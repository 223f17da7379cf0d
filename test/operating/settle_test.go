package operating

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
)

// settler changes tokens, and settles a change as the manual says if an attempt has ended without a verdict, as it
// does when the catalog's disk stands still for two seconds. Any other failure stays one.
type settler struct {
	*client.Client
	transport http.Transport
	// setbacks counts the changes that had to be settled, and the requests that had to be repeated.
	setbacks atomic.Int64
}

type unsureKey struct{}

func newSettler(t *testing.T, urls []string, token string) *settler {
	s := &settler{transport: http.Transport{MaxIdleConnsPerHost: 64}}
	var err error
	s.Client, err = client.New(client.Config{URLs: urls, Token: token, HTTPClient: &http.Client{Transport: s}})
	must(t, err)
	return s
}

// RoundTrip tells a change's caller of an attempt that may have landed.
func (s *settler) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := s.transport.RoundTrip(r)
	noVerdict := err != nil || answer.StatusCode == http.StatusGatewayTimeout
	if unsure, ok := r.Context().Value(unsureKey{}).(*atomic.Bool); ok && noVerdict && r.Method != http.MethodGet {
		unsure.Store(true)
	}
	return answer, err
}

func (s *settler) create(ctx context.Context, asked client.Token) (client.Token, error) {
	var unsure atomic.Bool
	token, err := s.CreateToken(context.WithValue(ctx, unsureKey{}, &unsure), asked)
	if client.Code(err) != "token_exists" || !unsure.Load() {
		return token, err
	}
	s.setbacks.Add(1)
	if err := s.revoke(ctx, asked.Name); err != nil {
		return token, err
	}
	return s.create(ctx, asked)
}

func (s *settler) revoke(ctx context.Context, name string) error {
	var unsure atomic.Bool
	err := s.RevokeToken(context.WithValue(ctx, unsureKey{}, &unsure), name)
	if code := client.Code(err); code == "revocation_not_noted" || code == "token_not_found" && unsure.Load() {
		s.setbacks.Add(1)
		return nil
	}
	return err
}

// ask repeats a request for as long as it gets 503, which says nothing about its token.
func (s *settler) ask(holder *caller, method, path, body string) (status int, answer string) {
	status, answer = holder.call(method, path, body)
	if status == http.StatusServiceUnavailable {
		s.setbacks.Add(1)
	}
	for began := time.Now(); status == http.StatusServiceUnavailable && time.Since(began) < patience; {
		time.Sleep(100 * time.Millisecond)
		status, answer = holder.call(method, path, body)
	}
	return status, answer
}
