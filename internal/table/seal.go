package table

import (
	"encoding/binary"
	"slices"
)

// FormatSeals ends the catalog's values in a seal, since etcd keeps no checksums of what it stores.
const FormatSeals = FormatChecked

// A seal is sealMark, and then a checksum of the key and the value. No tagged message can go on with a zero byte.
const (
	sealMark = "\x00\xffseal\xc1\xfe"
	sealSize = len(sealMark) + 4
)

func sealOf(key, value []byte) (seal [sealSize]byte) {
	binary.BigEndian.PutUint32(seal[copy(seal[:], sealMark):], 31*Checksum(key)+Checksum(value))
	return seal
}

// Sealed returns a catalog's value with its seal.
func Sealed(key, value []byte) []byte {
	seal := sealOf(key, value)
	return slices.Concat(value, seal[:])
}

// Unseal is the inverse of Sealed. A value from before FormatSeals has no seal, and is returned as it is.
// One counts as sealed if most of its seal is right, so that damage to the mark does not make it pass for an old value.
func Unseal(key, stored []byte) (value []byte, sealed, sound bool) {
	end := len(stored) - sealSize
	if end < 0 {
		return stored, false, true
	}
	right := 0
	for i, b := range sealOf(key, stored[:end]) {
		if b == stored[end+i] {
			right++
		}
	}
	if right < len(sealMark) {
		return stored, false, true
	}
	return stored[:end:end], true, right == sealSize
}
