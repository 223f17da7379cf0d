package client

import (
	"encoding/json"
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

type orderItem struct {
	SKU  string   `json:"sku"`
	Tags []string `json:"tags"`
}

type order struct {
	ID    int64       `json:"id"`
	At    time.Time   `json:"at"`
	Note  *string     `json:"note"`
	Ratio float64     `json:"ratio"`
	Items []orderItem `json:"items"`
}

func someOrders() (structs []order, maps []map[string]any) {
	one := order{1_800_000_000_000, time.Unix(1.8e9, 0).UTC(), new(strings.Repeat(`Grüße, "東京" `, 10)), 0.1234567890123, slices.Repeat([]orderItem{{"P1", []string{"a", "b"}}}, 3)}
	structs = slices.Repeat([]order{one}, 1000)
	text, _ := json.Marshal(structs)
	_ = json.Unmarshal(text, &maps)
	return structs, maps
}

func BenchmarkEncodeRows(b *testing.B) {
	structs, maps := someOrders()
	benchmarkEncoding(b, "structs", structs)
	benchmarkEncoding(b, "maps", maps)
}

func benchmarkEncoding[Row any](b *testing.B, name string, rows []Row) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			if _, err := encodeRows(b.Context(), nil, "t", rows); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run(name+"-unchecked", func(b *testing.B) {
		for b.Loop() {
			_ = json.NewEncoder(io.Discard).Encode(rows)
		}
	})
}

func TestCheckingPlainRowsAllocatesNothing(t *testing.T) {
	structs, maps := someOrders()
	for _, rows := range []any{structs, maps} {
		allocations := testing.AllocsPerRun(10, func() {
			if !isPlain(reflect.ValueOf(rows), 0) {
				t.Fatalf("%T is not plain", rows)
			}
		})
		if allocations >= float64(len(structs)) { // Other goroutines count too.
			t.Errorf("%T: %v allocations for %d rows", rows, allocations, len(structs))
		}
	}
}

func TestNoValueThatJSONChangesIsPlainWhereverItIs(t *testing.T) {
	type inner struct{ V any }
	type named map[string]any
	for _, value := range []any{[]byte("x"), float32(1 << 30), -float64(1 << 60), time.Unix(0, 0).In(time.FixedZone("", 1172))} {
		for _, row := range []any{inner{value}, &struct{ inner }{inner{&value}}, struct{ *inner }{&inner{value}}, named{"v": [1]any{value}}, map[string]any{"v": []any{1, value}}} {
			if isPlain(reflect.ValueOf(row), 0) {
				t.Errorf("%#v is plain", row)
			}
		}
	}
}
