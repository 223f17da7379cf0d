package settingslog

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
)

// An object in the store may give a restore rows, and may take rights away. But whoever can write to the bucket must not be able to
// give it a token, a key or an address. So each object outside the log that has one of those is signed in its name.

// SignedName returns the key under which to store one of a cluster's objects. It begins with stem.
func (k Key) SignedName(cluster, stem string, body []byte) string {
	mac := hmac.New(sha256.New, k)
	fmt.Fprintf(mac, "named %q %q %x", cluster, stem, sha256.Sum256(body))
	return fmt.Sprintf("%s-%x", stem, mac.Sum(nil))
}

// HasSignedName reports whether an object's key is from the SignedName of one of some keys.
func HasSignedName(keys []Key, cluster, name string, body []byte) bool {
	stem := name[:max(strings.LastIndexByte(name, '-'), 0)]
	return slices.ContainsFunc(keys, func(k Key) bool { return hmac.Equal([]byte(name), []byte(k.SignedName(cluster, stem, body))) })
}
