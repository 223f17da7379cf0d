package auth

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	josejson "github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/table"
)

// A JWT is verified once on each node, and is then remembered like a stored token (verified.go). Nothing is stored about it, so it can't be revoked.

const (
	// subjectPrefix begins the name of a JWT's holder. No stored token's name has a colon.
	subjectPrefix = "oidc:"
	// maxSubject is OpenID Connect's bound. maxJWT leaves room in what a Kafka client may send before it has signed in.
	maxSubject, maxJWT = 255, 12 << 10
	// aheadBy is how far the issuer's clock may be ahead of a node's.
	aheadBy = time.Minute
)

// ErrExpired is the ErrUnauthenticated of a JWT whose holder may come back with a new one.
var ErrExpired = fmt.Errorf("the JWT has expired%.0w", ErrUnauthenticated)

var errNoRule = fmt.Errorf("%w: no rule of --oidc-rules matches its claims", ErrForbidden)

var errLongJWT = refuseJWT(fmt.Sprintf("a JWT may have up to %d KiB, so have its issuer leave some claims out", maxJWT>>10))

// algorithms has none with a shared secret, which a public key could pass for.
var algorithms = []jose.SignatureAlgorithm{
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512, jose.ES256, jose.ES384, jose.ES512, jose.EdDSA,
}

// IssuerConfig says whose JWTs a node takes, and what they may do.
type IssuerConfig struct {
	URL, Audience string
	Rules         []byte // a JSON list
	// CacheBytes bounds the memory of the JWTs that have been verified.
	CacheBytes int64
	Log        *slog.Logger
}

// Issuer checks the JWTs of one OpenID Connect provider.
type Issuer struct {
	config IssuerConfig
	rules  []rule
	client http.Client
	keys   atomic.Pointer[keySet]
	// searches bounds the fetches that JWTs with unknown keys can cause.
	searches *rate.Limiter
	checked  prometheus.Counter

	mu       sync.Mutex
	fetching *flight              // nil unless one is running
	missing  map[string]time.Time // when each key id was last searched for in vain
}

// NewIssuer does no I/O, so a node starts while its issuer is down.
func NewIssuer(c IssuerConfig) (*Issuer, error) {
	if err := CheckSignInURL(c.URL); err != nil {
		return nil, fmt.Errorf("--oidc-issuer: %w", err)
	} else if c.Audience == "" {
		return nil, errors.New("--oidc-audience must not be empty")
	}
	rules, err := parseRules(c.Rules)
	if err != nil {
		return nil, fmt.Errorf("--oidc-rules: %w", err)
	}
	is := &Issuer{config: c, rules: rules, searches: rate.NewLimiter(rate.Every(searchPause), searchBurst), missing: map[string]time.Time{}}
	is.client = http.Client{Timeout: fetchWait, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	is.keys.Store(&keySet{verified: newVerified(c.CacheBytes)})
	is.checked = prometheus.NewCounter(prometheus.CounterOpts{
		Name: "turntable_jwts_checked_total", Help: "JWTs that the node did not remember, and had to check. It should rise about once for each JWT, and not for each request.",
	})
	return is, nil
}

// Collectors returns its metrics.
func (is *Issuer) Collectors() []prometheus.Collector {
	began := time.Now()
	return []prometheus.Collector{is.checked, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "turntable_issuer_keys_age_seconds", Help: "How long the node has been without a fresh list of its --oidc-issuer's keys. It asks every 30 s.",
	}, func() float64 { return min(time.Since(is.keys.Load().asked), time.Since(began)).Seconds() })}
}

// mayBeJWT goes by the start of a JSON object in Base64.
func mayBeJWT(token string) bool {
	return len(token) > proofDigits && (strings.HasPrefix(token, "ey") || strings.HasPrefix(token, "ew"))
}

// find is Keyring.find for a JWT.
func (is *Issuer) find(token string) (_ grant, err error) {
	if len(token) > maxJWT {
		return grant{}, errLongJWT
	}
	mark := markOf(token)
	h, known := is.keys.Load().verified.get(mark)
	if !known {
		if h, err = is.verify(token, mark); err != nil {
			return grant{}, err
		}
	}
	g := is.rules[h.rule].kind
	g.names, g.nameSize, g.producerAt, g.value, g.expires = h.names, h.nameSize, h.nameSize, h.value, h.expires
	if g.expired(time.Now()) {
		return grant{}, ErrExpired
	}
	return g, nil
}

// nameOf is Keyring.NameOf for a JWT.
func (is *Issuer) nameOf(token string) string {
	h, _ := is.keys.Load().verified.get(markOf(token))
	return h.names[:h.nameSize]
}

func refuseJWT(reason string) error { return fmt.Errorf("%w: %s", ErrUnauthenticated, reason) }

// verify checks the claims before the signature, so that a JWT which is for someone else causes no search for its key.
func (is *Issuer) verify(token string, mark mark) (h holder, err error) {
	is.checked.Inc()
	signed, err := jose.ParseSignedCompact(token, algorithms)
	if err != nil {
		return h, refuseJWT("it is no JWT that is signed with RSA, ECDSA or EdDSA")
	}
	payload := signed.UnsafePayloadWithoutVerification()
	decoder, all := json.NewDecoder(bytes.NewReader(payload)), claims{}
	if decoder.UseNumber(); decoder.Decode(&all) != nil {
		return h, refuseJWT("its claims are no JSON object")
	}
	registered, err := is.checkRegistered(payload)
	if err != nil {
		return h, err
	}
	keys, err := is.keysThatSigned(signed)
	if err != nil {
		return h, err
	}
	i, err := firstMatch(is.rules, all)
	if err != nil {
		return h, err
	}
	producer, value, err := is.rules[i].limitsOf(all)
	if err != nil {
		return h, err
	}
	name := subjectPrefix + registered.Subject
	h = holder{names: name + producer, nameSize: uint16(len(name)), value: value, rule: uint16(i), expires: int64(min(*registered.Expiry, latestExpiry)) * 1e6}
	keys.verified.put(mark, h, time.Now())
	return h, nil
}

// latestExpiry is in the year 9999, and fits in microseconds.
const latestExpiry = 253402300799

func (is *Issuer) checkRegistered(payload []byte) (c jwt.Claims, _ error) {
	if josejson.Unmarshal(payload, &c) != nil || c.Expiry == nil || !table.IsOneLine(c.Subject, maxSubject) {
		return c, refuseJWT("a JWT needs a time in exp, and 1 to 255 bytes without control characters in sub")
	}
	now := time.Now()
	if int64(*c.Expiry) <= now.Unix() {
		return c, ErrExpired
	}
	checked := c
	checked.Expiry = nil // It gets no leeway.
	if err := checked.ValidateWithLeeway(jwt.Expected{Issuer: is.config.URL, AnyAudience: jwt.Audience{is.config.Audience}, Time: now}, aheadBy); err != nil {
		return c, refuseJWT(strings.TrimPrefix(err.Error(), "go-jose/go-jose/jwt: "))
	}
	return c, nil
}
