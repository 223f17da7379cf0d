package table

import "testing"

func TestAStampedDigestIsPinned(t *testing.T) {
	if got := StampedDigest(0x0123456789abcdef, 1_790_000_000_000, false); got != 0x0123456757a30aac {
		t.Errorf("it is %#x", got)
	}
	if got := StampedDigest(0x0123456789abcdef, 1_790_000_000_000, true); got != 0x0123456757a20aac {
		t.Errorf("with a firm stamp it is %#x", got)
	}
}

func TestAStampTellsWritesApartOnlyWhereGenerationsMayHaveGoneRound(t *testing.T) {
	values, others := Digest([]byte("a")), Digest([]byte("b"))
	first := StampedDigest(values, 1, false)
	for _, c := range []struct {
		what         string
		landed, sent uint64
		end          int32
		want         bool
	}{
		{"a late copy", first, first, 32_000, true},
		{"the same values a lap later", first, StampedDigest(values, 2, false), 32_000, false},
		{"a try that is stamped anew", first, StampedDigest(values, 2, false), 0, true},
		{"a late copy with a firm stamp", StampedDigest(values, 1, true), StampedDigest(values, 1, true), 0, true},
		{"the same values exactly a lap later", StampedDigest(values, 1, true), StampedDigest(values, 2, true), 0, false},
		{"a copy on a connection that did not name its software", StampedDigest(values, 1, true), first, 32_000, true},
		{"other keys", WithKeys(first, values), WithKeys(first, others), 0, false},
		{"the same keys, stamped anew", WithKeys(first, others), WithKeys(StampedDigest(values, 2, false), others), 0, true},
		{"a copy of what format 5 landed", StampedDigest(values, 1, true), WithKeys(StampedDigest(values, 1, true), others), 32_000, true},
		{"other values than format 5 landed", StampedDigest(others, 1, false), WithKeys(first, others), 0, false},
		{"a copy through a node that has yet to hear of format 6", WithKeys(first, others), first, 32_000, true},
		{"a copy with keys of what format 3 landed", values, WithKeys(first, others), 32_000, true},
		{"other values", first, StampedDigest(others, 1, false), 0, false},
		{"a copy of what format 3 landed", values, first, 32_000, true},
		{"other values than format 3 landed", others, first, 0, false},
		{"a copy through a node that has yet to hear of format 4", first, values, 32_000, true},
	} {
		w := Write{Name: StreamName("s", 0), Digest: c.sent}
		if got := w.Repeats(Landing{Version: 1, Digest: c.landed}, PlaceOf(c.end, 1)); got != c.want {
			t.Errorf("%s is a repeat: %v", c.what, got)
		}
	}
}
