package table

import (
	"crypto/rand"
	"strings"
)

// FormatBallast lets nodes keep ballast in the store, and refuse new rows while it is released.
const FormatBallast = FormatContracts

// BallastPrefix has objects that only take up room, so that a full store can be given some back.
const BallastPrefix = "ballast/"

const ballastSuffix = ".ballast"

// NewBallastKey returns a key for one piece of ballast.
func NewBallastKey() string { return BallastPrefix + strings.ToLower(rand.Text()) + ballastSuffix }

// IsBallastKey reports whether key is such a one.
func IsBallastKey(key string) bool {
	return strings.HasPrefix(key, BallastPrefix) && strings.HasSuffix(key, ballastSuffix)
}
