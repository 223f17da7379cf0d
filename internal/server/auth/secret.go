package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"strings"
)

// A secret is a prefix, 200 random bits and a mark, which is 60 bits of their HMAC.
//
// The mark grants nothing. It only tells a token that may have been made a moment ago, and is
// worth asking the catalog about, from a guess. The tokens in a node's copy work without it, so
// they outlive a change of the cluster's secret, from which the mark's key comes.
const (
	secretPrefix = "tts_"
	markedSize   = len(secretPrefix) + 40
	secretSize   = markedSize + 12
)

// digest is a plain SHA-256: a secret is random, so there is nothing to slow down.
type digest = [sha256.Size]byte

type markKey []byte

func (k markKey) newSecret() string {
	return k.mark((secretPrefix + strings.ToLower(rand.Text()+rand.Text()))[:markedSize])
}

func (k markKey) mark(start string) string {
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte(start))
	return (start + strings.ToLower(base32.StdEncoding.EncodeToString(mac.Sum(nil))))[:secretSize]
}

func (k markKey) marked(secret string) bool {
	return hmac.Equal([]byte(secret), []byte(k.mark(secret[:markedSize])))
}

func wellFormed(secret string) bool {
	return len(secret) == secretSize && strings.HasPrefix(secret, secretPrefix)
}

// hash does not allocate, since every request needs it.
func hash(secret string) digest {
	var buffer [secretSize]byte
	return sha256.Sum256(append(buffer[:0], secret...))
}

// IDOf returns a name for a token that, unlike the one that people give it, no other token has had or will have.
// It is no secret.
func IDOf(secret string) string { return idOf(hash(secret)) }

func idOf(d digest) string {
	again := sha256.Sum256(d[:])
	return hex.EncodeToString(again[:16])
}
