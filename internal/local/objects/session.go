package objects

import (
	"bytes"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/xml"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

// The store answers STS's AssumeRole, so that nodes get keys for engines from it just as they do from
// Amazon. It remembers only which are revoked, and they survive a restart: the session token spells out their
// policy and their end, and their secret is a MAC of that token, so a changed token matches no signature.

const (
	stsService = "sts"
	// sessionPrefix starts each temporary access key. Any other unknown key is told that it is unknown,
	// with or without a session token, which is what makes a node fall back on the cluster's own keys.
	sessionPrefix  = "TTSESSION"
	sessionHeader  = "X-Amz-Security-Token"
	maxSessionLife = 12 * time.Hour
	maxSTSRequest  = 16 << 10
)

// session is what a session token says.
type session struct {
	Expires time.Time
	Policy  store.Policy
	Holder  string `json:",omitempty"` // its name, by which it can be revoked
	Array   string `json:",omitempty"` // a second such name, which it shares
}

func (s *Server) sessionSecret(access, token string) string {
	mac := hmac.New(sha256.New, s.sessionKey)
	mac.Write([]byte(access + "\n" + token))
	return hex.EncodeToString(mac.Sum(nil)[:20])
}

// sessionAccount returns the account that temporary keys claim to be. Only a good signature shows that they are.
func (s *Server) sessionAccount(access, token string) (*account, error) {
	var claimed session
	text, err := base64.RawURLEncoding.DecodeString(token)
	switch {
	case !strings.HasPrefix(access, sessionPrefix) || err != nil || json.Unmarshal(text, &claimed) != nil:
		return nil, errUnknownKey
	case time.Now().After(claimed.Expires):
		return nil, errExpired
	}
	a := newAccount(Keys{access, s.sessionSecret(access, token)}, &claimed.Policy)
	a.holder, a.array = claimed.Holder, claimed.Array
	return a, nil
}

// hashSTSRequest returns the hash of r's body, which no header of a request to STS has, and leaves it to be read again.
func hashSTSRequest(r *http.Request) string {
	body, _ := io.ReadAll(io.LimitReader(r.Body, maxSTSRequest)) // A part of it matches no signature.
	r.Body = io.NopCloser(bytes.NewReader(body))
	sum := sha256.Sum256(body)
	return hex.EncodeToString(sum[:])
}

func (s *Server) assumeRole(c *call) error {
	if c.policy != nil {
		return errDenied
	}
	body, err := io.ReadAll(io.LimitReader(c.body, maxSTSRequest))
	if err != nil {
		return err
	}
	form, err := url.ParseQuery(string(body))
	if err != nil || form.Get("Action") != "AssumeRole" {
		return errNotImplemented
	}
	seconds, err := strconv.ParseUint(form.Get("DurationSeconds"), 10, 32)
	life := time.Duration(seconds) * time.Second
	if err != nil || life > maxSessionLife {
		return errArgument
	}
	made := session{Expires: time.Now().Add(life).UTC().Truncate(time.Second), Holder: form.Get("RoleSessionName"), Array: form.Get("SourceIdentity")}
	if s.isRevoked(made.Holder, made.Array) {
		return errRevoked
	}
	// What the store does not understand of a policy could be meant to take rights away.
	policy := json.NewDecoder(strings.NewReader(form.Get("Policy")))
	policy.DisallowUnknownFields()
	denies := func(s store.Statement) bool { return s.Effect != store.Allow }
	if policy.Decode(&made.Policy) != nil || slices.ContainsFunc(made.Policy.Statement, denies) {
		return errPolicy
	}
	text, err := json.Marshal(made)
	if err != nil {
		return err
	}
	access, token := sessionPrefix+rand.Text()[:11], base64.RawURLEncoding.EncodeToString(text)
	return c.sendXML(http.StatusOK, xml.Name{Space: "https://sts.amazonaws.com/doc/2011-06-15/", Local: "AssumeRoleResponse"}, struct {
		Access  string    `xml:"AssumeRoleResult>Credentials>AccessKeyId"`
		Secret  string    `xml:"AssumeRoleResult>Credentials>SecretAccessKey"`
		Token   string    `xml:"AssumeRoleResult>Credentials>SessionToken"`
		Expires time.Time `xml:"AssumeRoleResult>Credentials>Expiration"`
	}{access, s.sessionSecret(access, token), token, made.Expires})
}
