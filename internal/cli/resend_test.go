package cli

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestASpoolThatCannotBeReadToItsEndEndsNoVersion(t *testing.T) {
	broken := errors.New("input/output error")
	var r resender
	spool := io.MultiReader(strings.NewReader(`{"version":1,"record":"MQ=="}`+"\n"), iotest.ErrReader(broken))
	if err := r.sendAll(t.Context(), spool); !errors.Is(err, broken) {
		t.Errorf("got %v", err)
	}
}
