package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"strings"
)

// A secret is a prefix, 200 random bits and a mark, which is 60 bits of their HMAC.
//
// The mark grants nothing. It only tells a token that may have been made a moment ago, and is
// worth asking the catalog about, from a guess. The tokens in a node's copy work without it, so
// they outlive a change of the cluster's secret, from which the mark's key comes.
//
// The secret of a token in a batch is longer. After the prefix comes its address, which is the batch's id and its index there.
const (
	secretPrefix         = "tts_"
	randomSize, markSize = 40, 12
	addressDigits        = 20
	secretSize           = len(secretPrefix) + randomSize + markSize
	batchSecretSize      = secretSize + addressDigits

	// The digest of such a secret has the address, padded with zeros, in place of its first half.
	addressSize, proofSize = sha256.Size / 2, sha256.Size / 2
)

// digest is a plain SHA-256: a secret is random, so there is nothing to slow down.
type digest = [sha256.Size]byte

type batchID [8]byte

// addressOf means nothing for a token that is in no batch.
func addressOf(d digest) (id batchID, index int) {
	return batchID(d[:]), int(binary.BigEndian.Uint16(d[len(id):]))
}

type markKey []byte

func randomPart() string { return strings.ToLower(rand.Text() + rand.Text())[:randomSize] }

func (k markKey) newSecret() string { return k.mark(secretPrefix + randomPart()) }

func (k markKey) newSecretAt(id batchID, index int) string {
	return k.mark(fmt.Sprintf("%s%x%04x%s", secretPrefix, id, index, randomPart()))
}

func (k markKey) mark(start string) string {
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte(start))
	return (start + strings.ToLower(base32.StdEncoding.EncodeToString(mac.Sum(nil))))[:len(start)+markSize]
}

func (k markKey) marked(secret string) bool {
	return hmac.Equal([]byte(secret), []byte(k.mark(secret[:len(secret)-markSize])))
}

func wellFormed(secret string) bool {
	sized := len(secret) == secretSize || len(secret) == batchSecretSize
	return sized && strings.HasPrefix(secret, secretPrefix)
}

// hash does not allocate, since every request needs it.
func hash(secret string) digest {
	var buffer [batchSecretSize]byte
	d := sha256.Sum256(append(buffer[:0], secret...))
	if len(secret) == batchSecretSize && wellFormed(secret) {
		clear(d[:addressSize])
		_, _ = hex.Decode(d[:], buffer[len(secretPrefix):][:addressDigits]) // With a wrong address it is no token.
	}
	return d
}

// IDOf takes an Identity.Principal, and returns a name for its token that, unlike the one that people give it, no other token has had or will have.
// It is no secret.
func IDOf(secret string) string { return idOf(hash(secret)) }

// ArrayOf returns a name like IDOf's that a token shares with the others of its batch, or nothing if it is in none.
func ArrayOf(secret string) string {
	if len(secret) != batchSecretSize || !wellFormed(secret) {
		return ""
	}
	id, _ := addressOf(hash(secret))
	var key digest // as batch.key has it
	copy(key[:], binary.BigEndian.AppendUint16(id[:], math.MaxUint16))
	return idOf(key)
}

func idOf(d digest) string {
	again := sha256.Sum256(d[:])
	return hex.EncodeToString(again[:16])
}
