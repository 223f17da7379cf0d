package objects

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/local/objects/disk"
)

func TestXMLIsBoundedInDepthAndInTheSizeOfATag(t *testing.T) {
	longest := "<Object><Key>" + strings.Repeat("&quot;", disk.MaxKey) + "</Key></Object>"
	for text, want := range map[string]int{
		`<?xml version="1.0"?><Delete xmlns="s3">` + strings.Repeat(longest, 50) + "</Delete>":        50,
		"<Delete>" + longest + strings.Repeat("<a>", 100) + strings.Repeat("</a>", 100) + "</Delete>": 0,
		"<Delete" + strings.Repeat(` b=""`, 10_000) + ">" + longest + "</Delete>":                     0,
		"<Delete>" + longest + "</Other>": 0,
		"<Delete>" + longest:              0,
	} {
		var ask struct{ Object []struct{ Key string } }
		err := unmarshalXML([]byte(text), &ask)
		if (err == nil) != (want > 0) || err == nil && (len(ask.Object) != want || ask.Object[0].Key != strings.Repeat(`"`, disk.MaxKey)) {
			t.Errorf("%.40s…%s: %d keys, %v", text, text[len(text)-20:], len(ask.Object), err)
		}
	}
}

func TestASignedHeaderHasOneSpelling(t *testing.T) {
	parse := func(names string) (signature, bool) {
		return parseSignature(&http.Request{Header: http.Header{
			"Authorization": {"AWS4-HMAC-SHA256 Signature=0, SignedHeaders=" + names},
			"X-Amz-Date":    {"20260101T000000Z"}, payloadHashHeader: {unsignedPayload},
		}})
	}
	if s, ok := parse("ab;aB;Ab"); !ok || !slices.Equal(slices.Compact(s.headers), []string{"ab"}) {
		t.Errorf("got %q, %v", s.headers, ok)
	}
	if _, ok := parse(strings.Repeat("a;", maxSigned) + "a"); ok {
		t.Error("any number of headers may be signed")
	}
}
