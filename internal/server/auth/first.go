package auth

import (
	"errors"
	"regexp"
	"strings"
)

// derivedForm is that of trust.AdminToken.
var derivedForm = regexp.MustCompile(`^tt_[0-9a-f]{48}$`)

// CheckFirstToken says whether the token that a node was given, if any, may take the place of the one derived from the
// secret, which can do everything and cannot be revoked.
//
// Nodes and commands both read TURNTABLE_TOKEN, so a node may be given a token that was exported for a command. Such a
// token is refused, not passed over, because falling back on the derived one would revive it after it had been replaced.
func CheckFirstToken(chosen, derived string) error {
	const advice = "Unset TURNTABLE_TOKEN, or set it to a new random string if you mean to replace the first admin token"
	switch bare := strings.TrimSpace(chosen); {
	case chosen == derived:
	case strings.HasPrefix(bare, secretPrefix):
		return errors.New("TURNTABLE_TOKEN or --token holds a client's token, which would become the admin token. " + advice)
	case derivedForm.MatchString(bare):
		return errors.New("TURNTABLE_TOKEN or --token holds the first token of another cluster, or of an earlier secret. " + advice)
	}
	return nil
}
