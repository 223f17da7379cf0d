package table

import (
	"crypto/rand"
	"fmt"
	"strings"
)

// These objects are only in a store that is, or once was, another cluster's mirror. Package mirror says what they hold.
const (
	// MirrorHeadKey names the newest cut. It is overwritten, always on condition, and stays after a promotion.
	MirrorHeadKey = "mirror-head"
	// MirrorOpenKey is empty. A mirror's uploads and deletes require it, and a promotion deletes it.
	MirrorOpenKey = "mirror-open"
	// MirrorPrefix holds the cuts' own objects.
	MirrorPrefix = "mirror-cuts/"
)

// NewMirrorKey names an object that is made in an epoch, for the head with some serial number or a later one.
func NewMirrorKey(serial uint64, e Epoch, extension string) string {
	return fmt.Sprintf("%s%012x-%08x-%s.%s", MirrorPrefix, serial, uint64(e), strings.ToLower(rand.Text()[:12]), extension)
}

// ParseMirrorKey is the inverse of NewMirrorKey.
func ParseMirrorKey(key string) (serial uint64, e Epoch, ok bool) {
	_, err := fmt.Sscanf(key, MirrorPrefix+"%12x-%8x-", &serial, &e)
	return serial, e, err == nil
}
