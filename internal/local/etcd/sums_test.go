package etcd

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

var account = &mvccpb.KeyValue{Key: []byte("account"), Value: []byte("debit"), CreateRevision: 2, ModRevision: 5, Version: 3}

func sumsOf(kv *mvccpb.KeyValue) *sums {
	return &sums{known: map[uint64]struct{}{sumOf(kv): {}}, through: kv.ModRevision, compacting: 4}
}

// A release that summed differently would take every database for damaged.
func TestTheBytesOfSums(t *testing.T) {
	const want = "0000000000000007000000000000000500000000000000040000000000000001000000055ba9ab1006dc648d"
	if got := hex.EncodeToString(sumsOf(account).frame(7)); got != want {
		t.Errorf("got %s", got)
	}
}

func TestHarmToTheSumsCondemnsNothing(t *testing.T) {
	later := &mvccpb.KeyValue{Key: []byte("later"), ModRevision: 6}
	whole, path := append(sumsOf(account).frame(7), sumsOf(later).frame(7)...), filepath.Join(t.TempDir(), "sums")
	for i := range whole {
		flipped := slices.Clone(whole)
		flipped[i] ^= 0x80
		for _, b := range [][]byte{whole[:i], flipped} {
			if err := os.WriteFile(path, b, 0o600); err != nil {
				t.Fatal(err)
			}
			if s := readSums(path, 7); !s.agrees(account) || !s.agrees(later) || i >= len(whole)/2 && s.through != 5 {
				t.Fatalf("harm at byte %d leaves %+v", i, s)
			}
		}
	}
	if s := readSums(path, 8); s.through != 0 {
		t.Error("another catalog's sums were used")
	}
}

func TestWhichDatabaseIsDamaged(t *testing.T) {
	for _, c := range []struct {
		others         []uint32 // this member's hash is 1
		p              pedigree
		sound, damaged bool
	}{
		{nil, unsummed, true, false},
		{[]uint32{1, 1}, copied, true, false},
		{[]uint32{2, 2}, summed, false, true},
		{[]uint32{1, 2}, unsummed, true, false},
		{[]uint32{1, 2}, copied, false, true},
		{[]uint32{2}, summed, true, false},
		{[]uint32{2}, unsummed, false, false},
		{[]uint32{2, 3}, unsummed, false, false},
	} {
		if sound, damaged := judge(1, c.others, 3, c.p); sound != c.sound || damaged != c.damaged {
			t.Errorf("%+v: sound %v, damaged %v", c, sound, damaged)
		}
	}
}
