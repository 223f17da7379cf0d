package table

import "testing"

func TestARepeatIsKnownWhicheverDigestsAreKeyed(t *testing.T) {
	key, other := GraveKey("ours").DigestKey(0), GraveKey("another").DigestKey(0)
	digestOf := func(name Name, body string, stamp int64) uint64 {
		if name.Kind != ByStream {
			return Digest([]byte(body))
		}
		return WithKeys(StampedDigest(Digest([]byte(body)), stamp, false), Digest(nil))
	}
	for _, name := range []Name{{Kind: ByKey, Key: "k"}, {Kind: ByProducer, Key: "p", Sequence: 1}, StreamName("s", 0)} {
		for _, first := range []*DigestKey{nil, key, other} {
			for _, second := range []*DigestKey{nil, key} {
				landed := Landing{Version: 1, Digest: first.Keyed(name, digestOf(name, "body", 1))}
				for body, want := range map[string]bool{"body": first != other, "other": false} {
					w := Write{Name: name, Digest: second.Keyed(name, digestOf(name, body, 2))}
					if got := key.Repeats(w, landed, 1); got != want {
						t.Errorf("%s with %q, keyed first: %v, keyed now: %v, repeats: %v", name, body, first != nil, second != nil, got)
					}
				}
			}
		}
	}
}

func TestTheStoredFormOfAKeyedDigest(t *testing.T) {
	key := GraveKey("ours").DigestKey(0)
	for name, want := range map[Name]uint64{{Kind: ByKey}: 0x5f90da8e1ac04231, {Kind: ByStream}: 0x38aaa9db89abcdef} {
		if got := key.Keyed(name, 0x0123456789abcdef); got != want {
			t.Errorf("kind %d has %#x", name.Kind, got)
		}
	}
}

func BenchmarkKeyedDigest(b *testing.B) {
	key, digest := GraveKey("ours").DigestKey(0), uint64(0)
	b.ReportAllocs()
	for b.Loop() {
		digest = key.Keyed(Name{Kind: ByKey}, digest)
	}
}
