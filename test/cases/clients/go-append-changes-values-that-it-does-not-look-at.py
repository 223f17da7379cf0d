"""docs/reference/clients.md: Append refuses "a []byte for a string column, and a time whose zone's offset has seconds. It sends a whole float with all its digits."
Its checks miss a time that a type embeds, a float with the tag `string` or from 1e21 up, and the names of a map whose keys are no strings.
Each of those is acknowledged, and stored as another value. Each control has the same value in a plainer place."""
import subprocess

from _clients_go import build
from harness import Cluster, expect, main

GO = """
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/turntable-db/turntable/client"
)

type wrapped struct{ time.Time }
type name int

func (name) MarshalText() ([]byte, error) { return []byte("v"), nil }

func main() {
	ctx, amsterdam := context.Background(), time.Date(1930, 1, 1, 0, 0, 0, 0, time.FixedZone("AMT", 19*60+32))
	c, _ := client.New(client.Config{Token: os.Args[1], URLs: os.Args[2:]})
	type row = map[string]any
	for table, value := range map[string]any{
		"control_time": row{"v": amsterdam}, "embedded_time": row{"v": wrapped{amsterdam}},
		"control_float": row{"v": float64(1 << 60)}, "tagged_float": struct {
			V float64 `json:"v,string"`
		}{1 << 60},
		"control_large": row{"v": float32(1 << 69)}, "large_float": row{"v": float32(1 << 70)},
		"control_bytes": row{"v": []byte("abc")}, "named_bytes": map[name][]byte{0: []byte("abc")},
	} {
		if _, err := client.Append(ctx, c, table, []any{value}); err != nil {
			fmt.Println(table, err)
		}
	}
}
"""
TIME = "timestamptz", "1929-12-31T23:40:28.000000Z"
RIGHT = {"control_time": TIME, "embedded_time": TIME, "control_float": ("long", 1 << 60), "tagged_float": ("long", 1 << 60), "control_bytes": ("string", "abc"),
         "named_bytes": ("string", "abc"), "control_large": ("decimal(38,0)", str(1 << 69)), "large_float": ("decimal(38,0)", str(1 << 70))}


def case():
    program = build(GO)
    c = Cluster("--nodes 1")
    for table, (kind, _) in RIGHT.items():
        c.create(table, v=kind)
    subprocess.run([program, c.token, c.url()], check=True)
    changed = {table: f"{row['v']} for {right}" for table, (_, right) in RIGHT.items() for row in c.rows(table) if row["v"] != right}
    assert not any(table.startswith("control") for table in changed), changed
    expect(not changed, f"these were stored as other values: {changed}")


main(case)
