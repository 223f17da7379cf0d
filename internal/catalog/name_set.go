package catalog

import (
	"bytes"
	"crypto/sha256"
)

// nameSet is a Bloom filter of the names that a mark stands for (see Forgotten). It is the mark's value.
// A mark without a value, as a restore leaves it, stands for all names.
type nameSet []byte

const nameSetBytes, nameSetHashes = 256, 4

func setOf(name string) nameSet {
	set, sum := make(nameSet, nameSetBytes), sha256.Sum256([]byte(name))
	for i := range nameSetHashes {
		set[sum[2*i]] |= 1 << (sum[2*i+1] % 8)
	}
	return set
}

func (s nameSet) with(other nameSet) nameSet {
	if len(s) != nameSetBytes || len(other) != nameSetBytes {
		return nil
	}
	both := make(nameSet, nameSetBytes)
	for i := range both {
		both[i] = s[i] | other[i]
	}
	return both
}

func (s nameSet) mayHave(name string) bool {
	return len(s) != nameSetBytes || bytes.Equal(s, s.with(setOf(name)))
}
