package main

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
)

func TestCheckStorePrintsJSONAndFailsByName(t *testing.T) {
	url := objectstest.Start(t)
	for keys, sound := range map[objects.Keys]bool{objectstest.Keys: true, objectstest.ReadOnlyKeys: false} {
		t.Setenv("AWS_ACCESS_KEY_ID", keys.Access)
		t.Setenv("AWS_SECRET_ACCESS_KEY", keys.Secret)
		var out bytes.Buffer
		cmd := rootCommand()
		cmd.SetOut(&out)
		cmd.SetArgs([]string{"check-store", url, "--json"})
		err := cmd.ExecuteContext(t.Context())
		if (err == nil) != sound || !sound && !strings.HasSuffix(err.Error(), "failed: write") {
			t.Errorf("with the keys of the %s: %v", keys.Access, err)
		}
		var report struct {
			OK     bool
			Checks []struct {
				Name, Detail string
				OK           bool
			}
			Estimates []any
		}
		if err := json.Unmarshal(out.Bytes(), &report); err != nil || report.OK != sound || report.Checks[0].OK != sound || sound && len(report.Estimates) == 0 {
			t.Errorf("%v: %s", err, &out)
		}
	}
}
