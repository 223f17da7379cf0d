package table_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

var (
	firstHistory  = table.History{RestoredIn: 7, Number: 1, Random: 0xabc}
	secondHistory = table.History{RestoredIn: 7, Number: 2, Random: 0xdef}
	lineage       = table.Lineage{{History: firstHistory, Revision: 10}, {History: secondHistory, Revision: 20}}
)

func FuzzLineage(f *testing.F) {
	pbtest.Fuzz(f, (*table.Lineage).Proto, table.LineageFromProto, lineage)
}

func TestALineageKeepsEachHistoryUpToItsFork(t *testing.T) {
	for _, c := range []struct {
		history     table.History
		revision    int64
		has, forgot bool
	}{
		{table.History{}, 10, true, false},
		{table.History{}, 11, false, true},
		{firstHistory, 20, true, false},
		{firstHistory, 21, false, true},
		{secondHistory, 99, true, false},
		{table.History{RestoredIn: 7, Number: 1, Random: 1}, 11, false, true},
		{table.History{RestoredIn: 7, Number: 2, Random: 1}, 21, false, true},
		{table.History{RestoredIn: 7, Number: 3}, 21, false, false},
		{table.History{RestoredIn: 9, Number: 1}, 1, false, false},
	} {
		if has, forgot := lineage.Has(c.history, c.revision), lineage.Forgot(c.history, c.revision); has != c.has || forgot != c.forgot {
			t.Errorf("%+v: got %t and %t", c, has, forgot)
		}
	}
	long := lineage
	for n := range uint32(1000) {
		long = long.Then(table.Fork{History: table.History{RestoredIn: 7, Number: n + 3}, Revision: 20})
	}
	if len(long) > 100 || long.Has(firstHistory, 20) {
		t.Errorf("a lineage of %d forks vouches for a history that it no longer knows, or has no bound", len(long))
	}
}

func TestTheNamesOfHistoriesStay(t *testing.T) {
	const pack, fork = "packs/00000009/000000000020-node-1_a0_gaps.1f.7.2.def", "histories/00000007-00000002-00000def-14"
	if got := table.StampedIn(table.WithGaps(table.WithLog("packs/00000009/000000000020-node-1", 160)), 31, secondHistory); got != pack {
		t.Errorf("a pack is named %s", got)
	}
	if offset, _ := table.LogOffset(pack); offset != 160 || !table.HasGaps(pack) || table.StampOf(pack) != 31 || table.HistoryOf(pack) != secondHistory {
		t.Error("a pack's name is misread")
	}
	if got, ok := table.ParseFork(fork); !ok || got != lineage.Last() || got.Key() != fork {
		t.Errorf("a fork's name is read as %+v", got)
	}
}
