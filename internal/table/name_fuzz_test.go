package table

import (
	"regexp"
	"strings"
	"testing"
)

func FuzzCheckName(f *testing.F) {
	documented := regexp.MustCompile(`^([a-z][a-z0-9_]{0,62}\.)?[a-z][a-z0-9_]{0,62}$`)
	for _, name := range []string{"", "a", "a.b_9", "a.b.c", ".a", "a.", "_a", "a.9", "A", "é", "a\n", strings.Repeat("a", 63), strings.Repeat("a", 64)} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if err := CheckName(name); (err == nil) != documented.MatchString(name) {
			t.Fatal(name, err)
		}
	})
}
