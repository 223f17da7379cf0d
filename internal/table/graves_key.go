package table

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"slices"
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

// A run from before FormatGraveKey has its secret in place of a salt, and no digest can be made again without the removed key. But the digests
// are of no use without that secret, so it is enough to encrypt it. The run then starts with sealedMark, the GraveKey's id and a few bytes that
// follow from the secret, so that runs with one secret can still be merged. The encrypted secret is in a first grave, whose digest
// starts with zeros and whose rank is 0. It matches no key, and stays first through all that is done with runs.

// FormatSealedGraves lets such runs be sealed.
const FormatSealedGraves = FormatContracts

const sealedMark, sealedHalf = "sealed", secretSize / 2

// HasGuardedSecret reports whether some bytes have the start of a run that is of no use without a GraveKey.
func HasGuardedSecret(b []byte) bool {
	return bytes.Contains(b, []byte(saltMark)) || bytes.Contains(b, []byte(sealedMark))
}

// IsSealed reports whether a run that starts so is from SealRun.
func (secret GraveSecret) IsSealed() bool { return bytes.HasPrefix(secret[:], []byte(sealedMark)) }

func (k GraveKey) sealedStart(secret GraveSecret) GraveSecret {
	return GraveSecret(slices.Concat([]byte(sealedMark), k.derive("id")[:graveKeyIDSize], k.derive("name of "+string(secret[:]))))
}

// encrypt is its own inverse.
func (k GraveKey) encrypt(secret, start GraveSecret) (other GraveSecret) {
	subtle.XORBytes(other[:], secret[:], k.derive("pad of "+string(start[:])))
	return other
}

// SealRun returns a copy of a run that has its secret beside it.
func (k GraveKey) SealRun(run Graves) Graves {
	start := k.sealedStart(run.Secret())
	hidden := k.encrypt(run.Secret(), start)
	var first Grave
	copy(first[digestSize-sealedHalf:], hidden[:sealedHalf])
	copy(first[graveSize-sealedHalf:], hidden[sealedHalf:])
	return slices.Concat(start[:], first[:], run[secretSize:])
}

// SecretOfSealed returns the secret of a run from SealRun. If that was another key's, it matches none of the graves.
func (k GraveKey) SecretOfSealed(run Graves) GraveSecret {
	first := run.at(0)
	return k.encrypt(GraveSecret(slices.Concat(first[digestSize-sealedHalf:digestSize], first[graveSize-sealedHalf:])), run.Secret())
}
