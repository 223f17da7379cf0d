package upload

import (
	"testing"
	"time"
)

func TestUploadersWithLanesSplitOnlyForALoadThatLasts(t *testing.T) {
	s := newSolo(t, 0)
	s.step(MembersChanged{Addresses: []string{"self", "b", "c", "d", "e"}})
	for i, step := range []struct {
		mib    int64 // a second, from all groups
		lasts  time.Duration
		splits int
	}{
		{22, 2 * sec, 1},
		{44, 2 * sec / 3, 1}, // what has piled up in a hiccup
		{22, 5 * sec, 1},
		{44, 2 * sec, 2},
		{28, 5 * sec, 1},
		{31, 10 * sec, 1},
		{4, 5 * sec, 0},
		{40, sec / 3, 1},
	} {
		for range step.lasts / (sec / 3) {
			s.now += sec / 3
			for g := 0; g < s.Groups; g += 1 << s.origin.splits {
				s.spread.bytes[g] = 1
			}
			s.chooseSplits(step.mib << 20 >> s.origin.splits)
		}
		if s.origin.splits != step.splits {
			t.Fatalf("after step %d there are %d splits, want %d", i, s.origin.splits, step.splits)
		}
	}
}

func TestLargeNodesSplitLaterTheSecondTime(t *testing.T) {
	s := newSolo(t, 0)
	s.step(MembersChanged{Addresses: []string{"self", "b", "c", "d", "e"}})
	s.SetMemory(64 << 30)
	for _, step := range []struct {
		mib    int64
		splits int
	}{{22, 1}, {120, 1}, {140, 2}, {124, 2}, {100, 1}, {12, 0}} {
		for range 15 {
			s.now += sec / 3
			for g := 0; g < s.Groups; g += 1 << s.origin.splits {
				s.spread.bytes[g] = 1
			}
			s.chooseSplits(step.mib << 20 >> s.origin.splits)
		}
		if s.origin.splits != step.splits {
			t.Fatalf("at %d MiB a second there are %d splits, want %d", step.mib, s.origin.splits, step.splits)
		}
	}
}
