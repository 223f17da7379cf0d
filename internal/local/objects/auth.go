package objects

import (
	"cmp"
	"crypto/subtle"
	"encoding/hex"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/aws-http-auth/credentials"
	"github.com/aws/smithy-go/aws-http-auth/sigv4"
	sigv4options "github.com/aws/smithy-go/aws-http-auth/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"

	"github.com/turntable-db/turntable/internal/store"
)

// maxSkew bounds for how long an overheard request can be replayed. Amazon allows 15 minutes;
// we allow more so that a node with a wrong clock goes on working.
const maxSkew = 25 * time.Hour

// maxSigned bounds the headers that a request may sign. Clients sign about a dozen.
const maxSigned = 256

const (
	payloadHashHeader = "X-Amz-Content-Sha256"
	unsignedPayload   = "UNSIGNED-PAYLOAD"
)

type account struct {
	keys   aws.Credentials
	policy *store.Policy // nil allows everything
	signer *v4.Signer    // keeps the day's derived key
	holder string        // the name of a session, if it has one
	array  string        // its second name, which it shares
}

func newAccount(k Keys, policy *store.Policy) *account {
	return &account{keys: aws.Credentials{AccessKeyID: k.Access, SecretAccessKey: k.Secret}, policy: policy, signer: newSigner()}
}

func newSigner() *v4.Signer {
	return v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true })
}

// signature is what a request says about how it was signed.
type signature struct {
	access, region, service string
	headers                 []string
	value                   string
	payloadHash             string
	time                    time.Time
}

func parseSignature(r *http.Request) (s signature, ok bool) {
	header := r.Header
	fields, ok := strings.CutPrefix(header.Get("Authorization"), "AWS4-HMAC-SHA256 ")
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			if scope := strings.Split(value, "/"); len(scope) == 5 {
				s.access, s.region, s.service = scope[0], scope[2], scope[3]
			}
		case "SignedHeaders":
			// The signer copies a header for each spelling of its name, before the signature is known to be good.
			s.headers = strings.SplitN(strings.ToLower(value), ";", maxSigned+1)
		case "Signature":
			s.value = value
		}
	}
	var err error
	s.time, err = time.Parse("20060102T150405Z", header.Get("X-Amz-Date"))
	if s.service == stsService {
		s.payloadHash = hashSTSRequest(r)
	} else {
		s.service, s.payloadHash = "s3", header.Get(payloadHashHeader)
	}
	return s, ok && err == nil && len(s.headers) <= maxSigned && s.value != "" && s.payloadHash != ""
}

// authenticate checks the request's signature, and sets c.body to check the rest as it is read.
func (s *Server) authenticate(c *call) error {
	claimed, ok := parseSignature(c.r)
	if !ok {
		return errUnsigned
	}
	// These headers can change what a request does.
	for name := range c.r.Header {
		if strings.HasPrefix(name, "X-Amz-") && name != "X-Amz-User-Agent" &&
			!slices.ContainsFunc(claimed.headers, func(signed string) bool { return strings.EqualFold(signed, name) }) {
			return errUnsigned
		}
	}
	a := s.accounts[claimed.access]
	if a == nil {
		var err error
		if a, err = s.sessionAccount(claimed.access, c.r.Header.Get(sessionHeader)); err != nil {
			return err
		}
	}
	want, err := a.sign(c.r, claimed)
	switch {
	case err != nil || subtle.ConstantTimeCompare([]byte(want), []byte(claimed.value)) != 1:
		return errSignature
	case time.Since(claimed.time).Abs() > maxSkew:
		return errSkew
	case s.isRevoked(a.holder, a.array):
		return errRevoked
	}
	c.policy = a.policy
	if err := c.conn.admit(a.charged()); err != nil {
		return err
	}
	if c.r.Method == http.MethodGet || c.r.Method == http.MethodHead {
		return nil
	}
	err = c.openBody(a, claimed)
	if a.holder != "" {
		c.body = unlessRevoked{c.body, s, a}
	}
	return err
}

// charged returns who is charged for the account's requests, which is no one for the nodes'.
func (a *account) charged() string {
	if a.policy == nil {
		return ""
	}
	return cmp.Or(a.holder, a.keys.AccessKeyID)
}

// may reports whether the call's keys allow an action on a key.
func (c *call) may(action, key string) bool {
	return c.policy == nil || c.policy.Allows(action, store.DefaultBucket, key)
}

// action returns what a call that names an object does to it.
func (c *call) action() string {
	switch {
	case c.r.Method == http.MethodGet || c.r.Method == http.MethodHead:
		return store.ActionGet
	case c.r.Method != http.MethodDelete:
		return store.ActionPut
	case c.query.Has("uploadId"):
		return store.ActionAbort
	}
	return store.ActionDelete
}

// sign returns the signature that the request should have, by having Amazon's own code sign
// a copy that has just the headers which the client signed.
func (a *account) sign(r *http.Request, claimed signature) (string, error) {
	again := &http.Request{
		Method: r.Method, Host: r.Host, Header: make(http.Header, len(claimed.headers)),
		URL: &url.URL{Host: r.Host, Path: r.URL.Path, RawPath: httpbinding.EscapePath(r.URL.Path, false), RawQuery: r.URL.RawQuery},
	}
	for _, name := range claimed.headers {
		// Names stay in lower case: under their usual spelling the signer leaves some out.
		switch name {
		case "host", "x-amz-date": // The signer adds these.
		case "content-length":
			again.ContentLength, again.Header[name] = r.ContentLength, r.Header["Content-Length"]
		case "transfer-encoding":
			again.Header[name] = r.TransferEncoding
		default:
			again.Header[name] = r.Header.Values(name)
		}
	}
	var err error
	switch {
	case again.ContentLength == 0 && slices.Contains(claimed.headers, "content-length"):
		err = a.signEmpty(again, claimed)
	case claimed.region == store.DefaultRegion && claimed.service != stsService:
		err = a.signer.SignHTTP(r.Context(), a.keys, again, claimed.payloadHash, claimed.service, claimed.region, claimed.time)
	default: // A signer's cache grows with every region that it is given.
		err = newSigner().SignHTTP(r.Context(), a.keys, again, claimed.payloadHash, claimed.service, claimed.region, claimed.time)
	}
	_, value, _ := strings.Cut(again.Header.Get("Authorization"), "Signature=")
	return value, err
}

// signEmpty is for requests that sign "Content-Length: 0", as those of the Java and C++ SDKs do.
// The Go SDK's signer can't be made to. Amazon's standalone one can, but it can't sign a chunked
// body and keeps no keys, so it does only this.
func (a *account) signEmpty(r *http.Request, claimed signature) (err error) {
	payloadHash := []byte(claimed.payloadHash)
	if claimed.payloadHash != unsignedPayload {
		if payloadHash, err = hex.DecodeString(claimed.payloadHash); err != nil {
			return err
		}
	}
	signer := sigv4.New(func(o *sigv4options.SignerOptions) { o.HeaderRules, o.DisableDoublePathEscape = everyHeader{}, true })
	return signer.SignRequest(&sigv4.SignRequestInput{
		Request: r, PayloadHash: payloadHash, Service: claimed.service, Region: claimed.region, Time: claimed.time,
		Credentials: credentials.Credentials{AccessKeyID: a.keys.AccessKeyID, SecretAccessKey: a.keys.SecretAccessKey},
	})
}

type everyHeader struct{}

func (everyHeader) IsSigned(string) bool { return true }
