package kafka

import (
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/test/issuer"
)

func (c client) signInAsBearer(token string) *kmsg.SASLAuthenticateResponse {
	c.Helper()
	c.must(kerr.ErrorForCode(ask[*kmsg.SASLHandshakeResponse](c, &kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "OAUTHBEARER"}).ErrorCode))
	return ask[*kmsg.SASLAuthenticateResponse](c, &kmsg.SASLAuthenticateRequest{Version: 1, SASLAuthBytes: []byte("n,a=any,\x01host=h\x01auth=Bearer " + token + "\x01\x01")})
}

func TestAProducerKeepsItsIDWithItsSubject(t *testing.T) {
	provider := issuer.Start(time.Hour)
	t.Cleanup(provider.Close)
	s := start(t, 2, provider.NodeEnv(t.TempDir(), `[{"claim": "role", "has": "van", "right": "append", "where": {"column": "n", "claim": "n"}}]`)...)
	van := func(subject string, n int) string {
		return provider.Sign(subject, issuer.Claims{"role": "van", "n": n})
	}

	c := s.dial(0)
	if life := c.signInAsBearer(van("a", 1)).SessionLifetimeMillis; life <= 0 || life > time.Hour.Milliseconds() {
		t.Errorf("the session lasts %d ms", life)
	}
	id := c.newID()
	first, second := batch(id, 0, 0, 1), batch(id, 0, 1, 1)
	c.send(first).expect(ok)
	s.connectAs(1, van("a", 1)).send(first, second).expect(ok, ok)
	s.connectAs(1, van("b", 1)).send(batch(id, 0, 2, 1)).expect([]*kerr.Error{kerr.InvalidProducerIDMapping})

	// From then on the connection has the rights of its new JWT.
	c, id = s.connectAs(0, van("a", 1)), c.newID()
	c.send(batch(id, 0, 0, 1)).expect(ok)
	c.must(kerr.ErrorForCode(c.signInAsBearer(van("a", 2)).ErrorCode))
	c.send(batch(id, 0, 1, 1)).expect(invalid)
	c.send(batch(id, 0, 1, 2)).expect(ok)
	s.expectRows(1, 1, 1, 2)

	for what, answer := range map[string]*kmsg.SASLAuthenticateResponse{
		"another subject's": c.signInAsBearer(van("b", 2)), "one without a rule": s.dial(0).signInAsBearer(provider.Sign("a", nil)), "none": s.dial(0).signInAsBearer(""),
	} {
		if answer.ErrorCode != kerr.SaslAuthenticationFailed.Code {
			t.Errorf("%s gets %+v", what, answer)
		}
	}
	c.expectClosed(patience)
	s.must(kerr.ErrorForCode(s.dial(0).signInAsBearer(s.Info().Token).ErrorCode))
}

// Producers give a batch up once they are told that their token does not allow it.
func TestAProducerWhoseJWTExpiresIsOnlySentAway(t *testing.T) {
	provider := issuer.Start(5 * time.Second)
	t.Cleanup(provider.Close)
	s := start(t, 1, provider.NodeEnv(t.TempDir(), `[{"claim": "sub", "has": "a", "right": "append"}]`)...)
	c, idle := s.connectAs(0, provider.Sign("a", nil)), s.connectAs(0, provider.Sign("a", nil))
	id := c.newID()
	var want []int
	for n := 0; ; n++ {
		b := batch(id, 0, int32(n), n)
		want = append(want, n)
		answer, err := c.conn.Produce(b.Request(patience))
		if code := kerr.ErrorForCode(answer.ErrorCode); code != nil && !kerr.IsRetriable(code) {
			t.Fatal(code)
		} else if err != nil || code != nil {
			s.connectAs(0, provider.Sign("a", issuer.Claims{"exp": time.Now().Add(time.Hour).Unix()})).send(b).expect(ok)
			break
		}
	}
	s.expectRows(want...)
	idle.expectClosed(patience)
}
