package table

import (
	"crypto/sha256"
	"encoding/binary"
)

// A write's digest outlives its erased rows, and whoever can read the store could test guesses at a small body against it.
// So the digest is stored under a key of the cluster's. That is worked out from the plain digest alone, which
// costs one or two blocks of SHA-256 for a write of any size, and lets a holder compare one with the other across the upgrade.

// FormatKeyedDigests lets writes be stored with a DigestKey.Keyed digest.
const FormatKeyedDigests = FormatContracts

// DigestKey is a cluster's. A nil one changes no digest.
type DigestKey struct {
	secret [sha256.Size]byte
	since  Epoch
}

// DigestKey returns the one that follows from k. since is the epoch of the last restore that did not find the cluster's GraveKey, or 0.
func (k GraveKey) DigestKey(since Epoch) *DigestKey {
	return &DigestKey{[sha256.Size]byte(k.derive("digests")), since}
}

// Keyed returns what is stored for the plain digest of a write with this name. Of a stream's, only the half that comes from its records changes.
func (k *DigestKey) Keyed(name Name, digest uint64) uint64 {
	if k == nil {
		return digest
	}
	if name.Kind != ByStream {
		return k.hash(digest)
	}
	// The first 16 bits must still follow from the values alone, since only those can be compared with a digest that has no keys.
	const values, stamp = 0xffff << 48, 1<<32 - 1
	return k.hash(digest&values)&values | k.hash(digest&^stamp)&keysMask | digest&stamp
}

func (k *DigestKey) hash(n uint64) uint64 {
	var block [sha256.Size + 8]byte
	binary.BigEndian.PutUint64(block[copy(block[:], k.secret[:]):], n)
	return Digest(block[:])
}

// Repeats is Write.Repeats where either digest may be keyed, and the other plain.
func (k *DigestKey) Repeats(w Write, landed Landing, end Place) bool {
	if repeats := w.Repeats(landed, end); repeats || k == nil {
		return repeats
	}
	keyedWrite, keyedLanding := w, landed
	keyedWrite.Digest, keyedLanding.Digest = k.Keyed(w.Name, w.Digest), k.Keyed(w.Name, landed.Digest)
	return keyedWrite.Repeats(landed, end) || w.Repeats(keyedLanding, end)
}

// CanJudge reports whether a write that does not repeat a landing is sure to have another body. It is not if a restore has lost that landing's key.
func (k *DigestKey) CanJudge(landed Landing) bool {
	return k != nil && landed.Attempt.Origin.RestoredIn() >= k.since
}
