// Package trust turns the cluster's one secret into everything that its parts prove
// themselves with: mutual TLS, the first admin token and the bundled store's keys.
//
// The secret seeds a certificate authority. Each process derives that same authority and
// signs itself a fresh certificate, so there is nothing to hand out or renew. Whoever
// holds a certificate of the authority is a member; host names and clocks play no part.
// files.go is for operators who bring certificates of their own, and issue.go makes such.
package trust

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"
)

// MemberName is the name in the members' certificates that this package makes.
const MemberName = "member.turntable.invalid"

// MinSecretSize is the least length of a secret. Anyone who can reach a port sees a
// certificate, and can test guesses against it at leisure.
const MinSecretSize = 16

// Certificates are valid for all time, so that a stepped clock cuts no one off.
var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// Trust is one process's credentials.
type Trust struct {
	master []byte
	pem    PEM
	cert   tls.Certificate
	roots  *x509.CertPool
}

// PEM is a certificate with its key and its authority, as files hold them.
type PEM struct{ Authority, Certificate, Key []byte }

// NewSecret returns a secret that cannot be guessed.
func NewSecret() string { return strings.ToLower(rand.Text() + rand.Text()) }

// New derives credentials from the cluster's secret.
func New(secret string) (*Trust, error) {
	if len(secret) < MinSecretSize {
		return nil, fmt.Errorf("the cluster's secret needs at least %d characters: set TURNTABLE_SECRET "+
			"or --secret-file, for example to the output of `openssl rand -hex 32`", MinSecretSize)
	}
	master, err := hkdf.Extract(sha256.New, []byte(secret), []byte("turntable"))
	if err != nil {
		return nil, err
	}
	t := &Trust{master: master}
	own, err := mint(ed25519.NewKeyFromSeed(t.derive("authority", ed25519.SeedSize)))
	if err != nil {
		return nil, err
	}
	return t, t.use(own)
}

// derive returns bytes that say nothing about the secret, or about those for another purpose.
func (t *Trust) derive(purpose string, size int) []byte {
	b, err := hkdf.Expand(sha256.New, t.master, purpose, size)
	if err != nil {
		panic(err) // only for sizes of several kilobytes
	}
	return b
}

func authorityTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: "Turntable cluster"},
		IsCA:    true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
}

func memberTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: MemberName}, DNSNames: []string{MemberName}, KeyUsage: x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

// mint makes a member's certificate under the authority with the given key.
func mint(authorityKey ed25519.PrivateKey) (PEM, error) {
	authority, member := authorityTemplate(), memberTemplate()
	authority.NotBefore, authority.NotAfter, member.NotBefore, member.NotAfter = notBefore, notAfter, notBefore, notAfter
	authorityDER, err := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	if err != nil {
		return PEM{}, err
	}
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return PEM{}, err
	}
	der, err := x509.CreateCertificate(rand.Reader, member, authority, public, authorityKey)
	if err != nil {
		return PEM{}, err
	}
	return encodePEM(authorityDER, der, key)
}

func encodePEM(authority, certificate []byte, key any) (PEM, error) {
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	return PEM{
		Authority:   pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority}),
		Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		Key:         pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}, err
}

func (t *Trust) use(p PEM) (err error) {
	if t.cert, err = tls.X509KeyPair(p.Certificate, p.Key); err != nil {
		return err
	}
	if len(t.cert.Leaf.DNSNames) == 0 {
		return errors.New("a member's certificate needs a DNS name that all members share")
	}
	t.pem, t.roots = p, x509.NewCertPool()
	if !t.roots.AppendCertsFromPEM(p.Authority) {
		return errors.New("the authority's file holds no certificate")
	}
	return nil
}

// Name returns the DNS name that every member's certificate must have.
func (t *Trust) Name() string { return t.cert.Leaf.DNSNames[0] }

// verify checks that a chain is a member's.
func (t *Trust) verify(chain []*x509.Certificate, usage x509.ExtKeyUsage) error {
	options := x509.VerifyOptions{DNSName: t.Name(), Roots: t.roots, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, c := range chain[1:] {
		options.Intermediates.AddCert(c)
	}
	_, err := chain[0].Verify(options)
	return err
}

// PEM returns this process's certificate, for libraries that read only files.
func (t *Trust) PEM() PEM { return t.pem }

// ServerTLS returns a configuration that accepts only members.
func (t *Trust) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{t.cert},
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              t.roots,
		SessionTicketsDisabled: true, // connections are long; tickets would only be unread bytes
		VerifyConnection:       func(s tls.ConnectionState) error { return s.PeerCertificates[0].VerifyHostname(t.Name()) },
	}
}

// ClientTLS returns a configuration that talks only to members, at whatever address.
func (t *Trust) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{t.cert},
		// The standard check wants the host's name. VerifyConnection does the same with the members'.
		InsecureSkipVerify: true,
		VerifyConnection: func(s tls.ConnectionState) error {
			if err := t.verify(s.PeerCertificates, x509.ExtKeyUsageServerAuth); err != nil {
				return fmt.Errorf("the other side is not of this cluster (is its secret the same?): %w", err)
			}
			return nil
		},
	}
}

// AdminToken returns the token that a cluster accepts before any other is made.
func (t *Trust) AdminToken() string { return "tt_" + hex.EncodeToString(t.derive("admin token", 24)) }

// ProducerKey returns the key that ties Kafka producers' ids to their tokens.
func (t *Trust) ProducerKey() []byte { return t.derive("kafka producers", 32) }

// GraveKey returns the first key of the digests by which tables remember removed keys. After a change of the secret, it seals that one.
func (t *Trust) GraveKey() []byte { return t.derive("graves", 32) }

// SessionKey returns the key that seals clients' TLS sessions, so that any node can resume them.
func (t *Trust) SessionKey() []byte { return t.derive("tls sessions", 32) }

// StoreKeys returns the bundled store's default keys.
func (t *Trust) StoreKeys() (access, secret string) {
	return "TT" + strings.ToUpper(hex.EncodeToString(t.derive("store access key", 9))),
		hex.EncodeToString(t.derive("store secret key", 20))
}

// StoreReadKeys returns the bundled store's default read-only keys.
func (t *Trust) StoreReadKeys() (access, secret string) {
	return "TR" + strings.ToUpper(hex.EncodeToString(t.derive("store read access key", 9))),
		hex.EncodeToString(t.derive("store read secret key", 20))
}

// StoreEngineKeys returns the bundled store's default keys for outside engines.
func (t *Trust) StoreEngineKeys() (access, secret string) {
	return "TE" + strings.ToUpper(hex.EncodeToString(t.derive("store engine access key", 9))),
		hex.EncodeToString(t.derive("store engine secret key", 20))
}

// TokenKey returns the key with which nodes mark the tokens that they make.
func (t *Trust) TokenKey() []byte { return t.derive("token mark", sha256.Size) }

// SettingsKey returns the key that signs the store's copy of the tokens and settings.
func (t *Trust) SettingsKey() []byte { return t.derive("settings log", sha256.Size) }
