# needs: python
# takes: 35
"""docs/second-region.md: the Go and Python writers keep what was acknowledged, and after a promotion send it again so that each write is there once, and in order.

The mirror stops half-way. After that, a table is altered and another is made, which the operator makes again in the second region."""
import subprocess

import turntable
from _clients_go import build
from _durability_parts import add_part, ids
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

PROGRAM = r"""package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/turntable-db/turntable/client"
)

func main() {
	c, err := client.New(client.Config{URLs: os.Args[1:2], Token: os.Args[2]})
	if err != nil {
		panic(err)
	}
	ctx, w := context.Background(), c.NewWriter(client.WriterConfig{Keep: 5 * time.Minute})
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var table string
		var id int
		if from, err := time.Parse(time.RFC3339, lines.Text()); err == nil {
			sent, err := w.Resend(ctx, from, nil)
			fmt.Println(sent.Landed, sent.Duplicates, err)
		} else if _, err := fmt.Sscan(lines.Text(), &table, &id); err == nil {
			_, err := client.AppendTo(ctx, w, table, []map[string]int{{"k": 1, "id": id}})
			fmt.Println(err, w.Flush(ctx))
		}
	}
}
"""
COLUMNS = [{"name": "k", "type": "long", "required": True}, {"name": "id", "type": "long"}]


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    go = subprocess.Popen([build(PROGRAM), c.url(), c.token], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    python = turntable.Client(c.url(), token=c.token).writer(keep=300)

    def ask_go(line: str) -> str:
        assert go.stdin and go.stdout
        go.stdin.write(line + "\n")
        return go.stdout.readline().strip()

    def create(table: str, **more: object) -> None:
        for language in "go", "python":
            c.call("PUT", f"/v1/tables/{language}_{table}", {"columns": COLUMNS, **more}).ok()

    def write(tables: list[str], numbers: range) -> None:
        for n in numbers:
            for table in tables:
                assert ask_go(f"go_{table} {n}") == "<nil> <nil>"
                python.append(f"python_{table}", {"k": 1, "id": n}).result()

    create("plain")
    create("keyed", key=["k"])
    write(["plain", "keyed"], range(10))
    mirror_once(c, copy)
    create("new")
    for language in "go", "python":
        c.call("POST", f"/v1/tables/{language}_plain/columns", {"name": "note", "type": "string"}).ok()
    write(["plain", "keyed", "new"], range(10, 30))
    lose_the_region(c)

    resend_from = fail_over(c, copy)["resend_from"]
    said = ask_go(resend_from)
    expect(said.startswith("40 ") and "go_new" in said, f"before the lost table is made again, Go's Resend says: {said}")
    create("new")
    said, resent = ask_go(resend_from), python.resend(resend_from)
    expect(said.startswith("20 ") and said.endswith("<nil>") and resent.landed == 60, f"Go's Resend says {said}, and Python's {resent}")
    for language in "go", "python":
        got = [ids(c, f"{language}_{table}") for table in ("plain", "keyed", "new")]
        expect(got == [list(range(30)), [29], list(range(10, 30))], f"after the {language} writer has resent, its tables have {got}")


main(case)
