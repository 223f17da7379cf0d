package auth

import (
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/go-jose/go-jose/v4"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// keysEvery is how soon a key that the issuer has withdrawn stops working. While the issuer is down, the known keys go on.
	keysEvery = 30 * time.Second
	// A JWT with an unknown key has the keys fetched at once, for searchBurst such JWTs and then for one in each searchPause.
	searchPause, searchBurst = 10 * time.Second, 5
	fetchWait                = 10 * time.Second
	maxDocument, maxKeys     = 1 << 20, 64
)

var (
	errNoKeys   = fmt.Errorf("%w: it has not been able to ask the issuer for this JWT's key", table.ErrUnavailable)
	errNoSigner = refuseJWT("no key of the issuer has signed it")
)

// keySet is the issuer's keys at one time, with the JWTs that they have signed. It never changes, but for those.
type keySet struct {
	asked    time.Time
	keys     map[string]jose.JSONWebKey // by id and thumbprint
	unusable int                        // how many others the issuer lists for signing
	verified *verified
}

// CheckSignInURL refuses an address at which keys could be forged, or a secret overheard.
func CheckSignInURL(address string) error {
	u, err := url.Parse(address)
	if err != nil || u.Hostname() == "" || u.User != nil {
		return errors.New("it must be a URL without a user, such as https://login.example.com")
	}
	if isLoopback := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback(); u.Scheme == "https" || u.Scheme == "http" && isLoopback {
		return nil
	}
	return errors.New("it must begin with https://, since http:// is only for loopback")
}

// Run keeps the keys fresh until ctx ends.
func (is *Issuer) Run(ctx context.Context) {
	for ticks := time.Tick(keysEvery); ; {
		is.refresh()
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// verify reports whether one of the keys has made a signature, and whether any has the id that it names.
func (s *keySet) verify(signed *jose.JSONWebSignature) (valid, known bool) {
	header := signed.Signatures[0].Header
	for _, key := range s.keys {
		if header.KeyID != "" && header.KeyID != key.KeyID {
			continue
		}
		if known = header.KeyID != ""; key.Algorithm == "" || key.Algorithm == header.Algorithm {
			if _, err := signed.Verify(key.Key); err == nil {
				return true, known
			}
		}
	}
	return false, known
}

// keysThatSigned returns the set in which a JWT is valid. It answers table.ErrUnavailable if the JWT's key may be a new one,
// because clients take a refusal as final.
func (is *Issuer) keysThatSigned(signed *jose.JSONWebSignature) (*keySet, error) {
	keys, came, id := is.keys.Load(), time.Now(), signed.Signatures[0].Header.KeyID
	if valid, known := keys.verify(signed); valid {
		return keys, nil
	} else if known || is.wasMissing(id, came) {
		return nil, errNoSigner
	}
	for timeout := time.After(refreshWait); !keys.asked.After(came); {
		f := is.search()
		if f == nil {
			return nil, errNoKeys
		}
		select {
		case <-f.done:
		case <-timeout:
			return nil, errNoKeys
		}
		if f.err != nil {
			return nil, errNoKeys
		}
		keys = is.keys.Load()
		if valid, _ := keys.verify(signed); valid {
			return keys, nil
		}
	}
	is.noteMissing(id, came)
	return nil, errNoSigner
}

func (is *Issuer) wasMissing(id string, now time.Time) bool {
	is.mu.Lock()
	defer is.mu.Unlock()
	return now.Sub(is.missing[id]) < searchPause
}

func (is *Issuer) noteMissing(id string, now time.Time) {
	is.mu.Lock()
	defer is.mu.Unlock()
	maps.DeleteFunc(is.missing, func(_ string, at time.Time) bool { return now.Sub(at) >= searchPause })
	if len(is.missing) < maxKeys {
		is.missing[id] = now
	}
}

// refresh returns the running fetch, starting one if need be.
func (is *Issuer) refresh() *flight { return is.fetchIf(func() bool { return true }) }

// search is refresh on behalf of a JWT. It returns nil if too many have asked lately.
func (is *Issuer) search() *flight { return is.fetchIf(is.searches.Allow) }

func (is *Issuer) fetchIf(allowed func() bool) *flight {
	is.mu.Lock()
	defer is.mu.Unlock()
	if is.fetching != nil || !allowed() {
		return is.fetching
	}
	f := &flight{asked: time.Now(), done: make(chan struct{})}
	is.fetching = f
	go func() {
		defer close(f.done)
		if f.err = is.fetch(f.asked); f.err != nil {
			is.config.Log.Warn("could not fetch the issuer's keys, so only those that are known work", "issuer", is.config.URL, "error", f.err)
		}
		is.mu.Lock()
		defer is.mu.Unlock()
		is.fetching = nil
	}()
	return f
}

func (is *Issuer) fetch(asked time.Time) error {
	var discovery struct {
		Issuer string `json:"issuer"`
		Keys   string `json:"jwks_uri"`
	}
	if err := is.get(strings.TrimSuffix(is.config.URL, "/")+"/.well-known/openid-configuration", &discovery); err != nil {
		return err
	} else if discovery.Issuer != is.config.URL {
		return fmt.Errorf("it calls itself %.200q, which --oidc-issuer must match exactly", discovery.Issuer)
	} else if err := CheckSignInURL(discovery.Keys); err != nil {
		return fmt.Errorf("its jwks_uri: %w", err)
	}
	var listed struct {
		Keys []map[string]any `json:"keys"`
	}
	if err := is.get(discovery.Keys, &listed); err != nil {
		return err
	} else if listed.Keys == nil || len(listed.Keys) > maxKeys {
		return fmt.Errorf("%s is no list of up to %d keys", discovery.Keys, maxKeys)
	}
	old := is.keys.Load()
	next := &keySet{asked: asked, keys: map[string]jose.JSONWebKey{}, verified: old.verified}
	for _, fields := range listed.Keys {
		if use := fields["use"]; use != nil && use != "" && use != "sig" {
			continue
		}
		// RFC 7517 has a reader pass over the keys that it can't use.
		if name, key, err := parseKey(fields); err == nil {
			next.keys[name] = key
		} else if next.unusable++; next.unusable > old.unusable {
			is.config.Log.Warn("one of the issuer's keys can't be used, so the JWTs that it signs are refused", "key", fields["kid"], "error", err)
		}
	}
	isWithdrawn := func(name string) bool { return next.keys[name].Key == nil }
	if slices.ContainsFunc(slices.Collect(maps.Keys(old.keys)), isWithdrawn) {
		next.verified = newVerified(is.config.CacheBytes)
	}
	is.keys.Store(next)
	return nil
}

// parseKey returns a public key, and a name that is made of its id and its thumbprint. Only the key itself checks
// signatures, so its certificates are left out: many issuers serve some that Go does not parse.
func parseKey(fields map[string]any) (name string, key jose.JSONWebKey, _ error) {
	maps.DeleteFunc(fields, func(field string, _ any) bool { return strings.HasPrefix(field, "x5") })
	text, err := json.Marshal(fields)
	if err != nil {
		return "", key, err
	}
	if err := key.UnmarshalJSON(text); err != nil {
		return "", key, err
	}
	if !key.IsPublic() {
		return "", key, errors.New("it is no public key")
	}
	thumbprint, err := key.Thumbprint(crypto.SHA256)
	return key.KeyID + string(thumbprint), key, err
}

func (is *Issuer) get(address string, into any) error {
	request, err := http.NewRequestWithContext(context.Background(), http.MethodGet, address, http.NoBody) // The client has a time limit.
	if err != nil {
		return err
	}
	response, err := is.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answers %s", address, response.Status)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxDocument)).Decode(into)
}
