package main

import (
	"bytes"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/load"
)

func TestCheckFindsLostDoubledAndWrongRows(t *testing.T) {
	plan, err := load.NewPlan(load.Shape{Rate: 100, Tables: 1, Names: load.ByKey, Shard: 1, Shards: 1}, 1, time.Second)
	if err != nil {
		t.Fatal(err)
	}
	// Writes 0 to 2 were acknowledged, 3 was sent but not answered, and 4 was never sent.
	sent := &trial{Plan: plan, sent: 4, acked: make([]bool, len(plan.Writes))}
	copy(sent.acked, []bool{true, true, true})
	var table []byte
	for _, write := range []int32{0, 1, 1, 3, 4} {
		table = plan.AppendBody(table, write)
	}
	table = bytes.Replace(table, []byte(`"order_id":`), []byte(`"order_id":1`), 1)

	rows := func(write int) int64 { return int64(plan.Writes[write].Rows) }
	want := verdict{Acknowledged: rows(0) + rows(1) + rows(2), Lost: 1 + rows(2), Doubled: rows(1), Wrong: 1 + rows(4)}
	if got, err := check(bytes.NewReader(table), []*trial{sent}); got != want || err != nil {
		t.Errorf("got %+v, %v, want %+v", got, err, want)
	}
}
