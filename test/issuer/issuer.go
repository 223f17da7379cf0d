// Package issuer imitates an OpenID Connect provider on loopback, for the tests of signing in.
package issuer

import (
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// Audience is that of its JWTs, and Secret that of all its clients.
const Audience, Secret = "turntable", "s3:cret"

// Claims is a JWT's payload.
type Claims map[string]any

// Issuer is safe for concurrent use.
type Issuer struct {
	*httptest.Server
	// Down makes it answer 503.
	Down atomic.Bool
	// RenewsForLong gives a client an hour with each JWT but its first.
	RenewsForLong atomic.Bool
	// Fetches counts the requests for its keys, and Granted the JWTs that clients have got.
	Fetches, Granted atomic.Int64

	life    time.Duration
	clients sync.Map
	mu      sync.Mutex
	keys    []jose.JSONWebKey // The last one signs.
}

// Start serves until Close. The JWTs are valid for life. A client gets one with its id as the subject, and its scope in the claim "scope".
func Start(life time.Duration) *Issuer {
	is := &Issuer{life: life}
	is.AddKey()
	is.Server = httptest.NewServer(is)
	return is
}

// AddKey publishes a new key, and signs with it from now on.
func (is *Issuer) AddKey() {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	must(err)
	is.mu.Lock()
	defer is.mu.Unlock()
	is.keys = append(is.keys, jose.JSONWebKey{Key: key, KeyID: rand.Text(), Algorithm: string(jose.RS256), Use: "sig"})
}

// WithdrawKey takes the oldest key away.
func (is *Issuer) WithdrawKey() {
	is.mu.Lock()
	defer is.mu.Unlock()
	is.keys = is.keys[1:]
}

// Sign returns a JWT. more is added to the usual claims, and a nil in it leaves one out.
func (is *Issuer) Sign(subject string, more Claims) string {
	now := time.Now()
	claims := Claims{"iss": is.URL, "aud": Audience, "sub": subject, "iat": now.Unix(), "exp": now.Add(is.life).Unix(), "jti": rand.Text()}
	maps.Copy(claims, more)
	maps.DeleteFunc(claims, func(_ string, value any) bool { return value == nil })
	is.mu.Lock()
	key := is.keys[len(is.keys)-1]
	is.mu.Unlock()
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.RS256, Key: key}, new(jose.SignerOptions).WithType("JWT"))
	must(err)
	token, err := jwt.Signed(signer).Claims(map[string]any(claims)).Serialize()
	must(err)
	return token
}

// Verify returns the claims of a JWT that it has signed, or nil.
func (is *Issuer) Verify(token string) (claims Claims) {
	signed, err := jwt.ParseSigned(token, []jose.SignatureAlgorithm{jose.RS256})
	if err != nil || signed.Claims(is.publicKeys(), &claims) != nil {
		return nil
	}
	return claims
}

// NodeEnv puts rules into a directory, and returns the variables with which nodes take the issuer's JWTs by those.
func (is *Issuer) NodeEnv(dir, rules string) []string {
	path := filepath.Join(dir, "rules.json")
	must(os.WriteFile(path, []byte(rules), 0o600))
	return []string{"TURNTABLE_OIDC_ISSUER=" + is.URL, "TURNTABLE_OIDC_AUDIENCE=" + Audience, "TURNTABLE_OIDC_RULES=" + path}
}

func (is *Issuer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	answer := func(status int, body any) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body) // The client may have gone.
	}
	switch {
	case is.Down.Load():
		answer(http.StatusServiceUnavailable, nil)
	case r.URL.Path == "/.well-known/openid-configuration":
		answer(http.StatusOK, Claims{"issuer": is.URL, "jwks_uri": is.URL + "/keys", "token_endpoint": is.URL + "/token"})
	case r.URL.Path == "/keys":
		is.Fetches.Add(1)
		answer(http.StatusOK, is.publicKeys())
	case r.URL.Path == "/granted":
		answer(http.StatusOK, is.Granted.Load())
	case r.URL.Path == "/token":
		answer(is.grant(r))
	default:
		answer(http.StatusNotFound, nil)
	}
}

func (is *Issuer) publicKeys() (set jose.JSONWebKeySet) {
	is.mu.Lock()
	defer is.mu.Unlock()
	for _, key := range is.keys {
		set.Keys = append(set.Keys, key.Public())
	}
	return set
}

// grant takes only client credentials (RFC 6749, 4.4), in the header or in the form.
func (is *Issuer) grant(r *http.Request) (int, Claims) {
	id, secret, inHeader := r.BasicAuth()
	if secret, _ = url.QueryUnescape(secret); !inHeader {
		id, secret = r.PostFormValue("client_id"), r.PostFormValue("client_secret")
	}
	if r.PostFormValue("grant_type") != "client_credentials" {
		return http.StatusBadRequest, Claims{"error": "unsupported_grant_type"}
	} else if secret != Secret {
		return http.StatusUnauthorized, Claims{"error": "invalid_client"}
	}
	is.Granted.Add(1)
	life := is.life
	if _, renews := is.clients.LoadOrStore(id, true); renews && is.RenewsForLong.Load() {
		life = time.Hour
	}
	token := is.Sign(id, Claims{"scope": r.PostFormValue("scope"), "exp": time.Now().Add(life).Unix()})
	return http.StatusOK, Claims{"access_token": token, "token_type": "bearer", "expires_in": int(life.Seconds())}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
