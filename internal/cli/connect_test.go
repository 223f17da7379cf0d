package cli

import (
	"strings"
	"testing"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/server/auth"
)

func TestARefusedJWTIsToldWhy(t *testing.T) {
	for cause, want := range map[error]string{auth.ErrExpired: "has expired", auth.ErrUnauthenticated: "does not know this token"} {
		got := Advise(&client.Error{Code: "unauthorized", Detail: cause.Error() + "; send the header Authorization: Bearer TOKEN"}).Error()
		if !strings.Contains(got, want) || strings.Contains(got, "header") {
			t.Errorf("%v becomes %q", cause, got)
		}
	}
}
