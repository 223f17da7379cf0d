package table

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
)

// Whoever has the secret of a run of graves can test guesses at its keys, and for keys such as phone numbers that is as good as a list.
// So a run stores only a salt, and the secret comes from that and the cluster's GraveKey, which the store never has in the clear.

// FormatGraveKey lets a run's secret depend on the GraveKey.
const FormatGraveKey = FormatChecked

// GraveKey first comes from the cluster's secret, and outlives a change of that, since no digest can be made again.
type GraveKey []byte

// A salt has saltMark, then graveKeyIDSize bytes that identify the GraveKey, and then random ones. Any other GraveSecret is used as it is.
const saltMark, graveKeyIDSize = "salted", 4

func (k GraveKey) derive(purpose string) []byte {
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte(purpose))
	return mac.Sum(nil)
}

func (k GraveKey) saltPrefix() []byte {
	return append([]byte(saltMark), k.derive("id")[:graveKeyIDSize]...)
}

// NewSalt returns what a run stores in place of its secret.
func (k GraveKey) NewSalt() GraveSecret {
	salt := NewGraveSecret()
	copy(salt[:], k.saltPrefix())
	return salt
}

// IsSalt reports whether what a run stores is of no use without a GraveKey.
func (secret GraveSecret) IsSalt() bool { return bytes.HasPrefix(secret[:], []byte(saltMark)) }

// Secret returns that of the graves which are stored with a salt. If the salt is another key's, it reports false, and the secret matches none.
func (k GraveKey) Secret(salt GraveSecret) (_ GraveSecret, fits bool) {
	return GraveSecret(k.derive(string(salt[:]))), bytes.HasPrefix(salt[:], k.saltPrefix())
}

func (k GraveKey) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(k.derive("seal")) // These fail only for a key of another size, or another cipher.
	sealer, _ := cipher.NewGCMWithRandomNonce(block)
	return sealer
}

// Seal returns a copy of another key that only k opens.
func (k GraveKey) Seal(other GraveKey) []byte { return k.cipher().Seal(nil, nil, other, nil) }

// Open is the inverse of Seal. It returns nil unless k has made that copy.
func (k GraveKey) Open(sealed []byte) GraveKey {
	other, _ := k.cipher().Open(nil, nil, sealed, nil)
	return other
}
