package kafka

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/door"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// A client that signs in with a JWT is told how long that lasts, and signs in again on the same connection before then (KIP-368).
// One that does not is dismissed when its JWT expires. It gets the answers that it is owed, and connects again with a new one.

type saslState uint8

const (
	awaitsHandshake saslState = iota
	awaitsToken
	// awaitsBareToken: after a handshake of version 0, the token comes in a frame with no header.
	awaitsBareToken
	signedIn
)

const plainMechanism, bearerMechanism = "PLAIN", "OAUTHBEARER"

var errOtherHolder = fmt.Errorf("%w: a connection can't pass to another holder", auth.ErrUnauthenticated)

// session is one signing in. It never changes.
type session struct {
	token  string
	holder auth.Identity
}

// token is empty until the client has signed in.
func (c *conn) token() string {
	if s := c.session.Load(); s != nil {
		return s.token
	}
	return ""
}

// where is that of the token of a client that has signed in.
func (c *conn) where() table.Where { return c.session.Load().holder.Where }

// hasExpired is false for a stored token, whose client can't come back with a new one, and is better told so by each request.
func (c *conn) hasExpired() bool {
	s := c.session.Load()
	return s != nil && s.holder.Issuer != "" && !time.Now().Before(s.holder.Expires)
}

func (c *conn) handshake(q *kmsg.SASLHandshakeRequest) (kmsg.Response, error) {
	response := q.ResponseKind().(*kmsg.SASLHandshakeResponse)
	response.SupportedMechanisms = []string{plainMechanism, bearerMechanism}
	renews := c.sasl == signedIn && q.Version > 0 && c.session.Load().holder.Issuer != ""
	switch c.mechanism = q.Mechanism; {
	case c.sasl != awaitsHandshake && !renews:
		response.ErrorCode = kerr.IllegalSaslState.Code
		return response, errMalformed
	case !slices.Contains(response.SupportedMechanisms, q.Mechanism):
		response.ErrorCode = kerr.UnsupportedSaslMechanism.Code
		return response, errNotSignedIn
	case q.Version == 0:
		c.sasl = awaitsBareToken
	default:
		c.sasl = awaitsToken
	}
	return response, nil
}

func (c *conn) authenticate(q *kmsg.SASLAuthenticateRequest) (kmsg.Response, error) {
	response := q.ResponseKind().(*kmsg.SASLAuthenticateResponse)
	if c.sasl != awaitsToken {
		response.ErrorCode = kerr.IllegalSaslState.Code
		return response, errMalformed
	}
	err := c.signIn(q.SASLAuthBytes)
	switch {
	case errors.Is(err, auth.ErrUnauthenticated), errors.Is(err, auth.ErrForbidden):
		response.ErrorCode, response.ErrorMessage = kerr.SaslAuthenticationFailed.Code, new("the password or bearer token must be a Turntable token: "+err.Error())
	case err != nil:
		return nil, err // The node cannot tell. Clients never retry a refusal, but do connect again.
	case c.session.Load().holder.Issuer != "":
		response.SessionLifetimeMillis = max(time.Until(c.session.Load().holder.Expires).Milliseconds(), 1)
	}
	return response, err
}

func (c *conn) signInBare(message []byte) error {
	err := c.signIn(message)
	if err == nil {
		c.queue(&reply{})
	}
	return err
}

// tokenIn takes a message of RFC 4616 or RFC 7628. The names and extensions in those mean nothing here.
func tokenIn(mechanism string, message []byte) string {
	if mechanism == plainMechanism {
		if parts := bytes.SplitN(message, []byte{0}, 3); len(parts) == 3 {
			return string(parts[2])
		}
		return ""
	}
	_, value, _ := bytes.Cut(message, []byte("\x01auth="))
	value, _, _ = bytes.Cut(value, []byte{1})
	if scheme, token, _ := strings.Cut(string(value), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimLeft(token, " ")
	}
	return ""
}

func (c *conn) signIn(message []byte) error {
	token := tokenIn(c.mechanism, message)
	holder, err := c.Auth.Identify(token)
	former := c.session.Load()
	if err == nil && former != nil && holder.Principal(token) != former.holder.Principal(former.token) {
		err = errOtherHolder
	}
	if err != nil {
		c.Refusals.Refused(limit.Client{Token: token}, kerr.SaslAuthenticationFailed.Message, err)
		return err
	}
	if former != nil {
		c.Watchlist.Remove(&c.watch)
	} else if c.owner, err = c.ownerFor(holder.Principal(token)); err != nil {
		return err
	} else {
		c.serial, c.signedIn = rand.Uint64(), time.Now()
	}
	c.session.Store(&session{token, holder})
	c.sasl, c.watch = signedIn, door.Watch{Token: token, Failed: c}
	c.wire.Trust(token)
	c.Watchlist.Add(&c.watch)
	return nil
}

// TokenFailed is for door.Watch. Each request checks its token too, so this only takes back what idle
// connections and unfinished requests hold.
func (c *conn) TokenFailed(cause error) {
	switch {
	case errors.Is(cause, auth.ErrExpired):
		if !c.dismissed.Load() { // or its lingering would be cut short
			c.dismiss()
		}
	case errors.Is(cause, auth.ErrUnauthenticated):
		c.close()
	}
}
