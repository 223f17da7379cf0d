"""A Go program whose writer keeps its writes."""
import subprocess

from _clients_go import build
from harness import Cluster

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


class GoWriter:
    def __init__(self, c: Cluster) -> None:
        self.process = subprocess.Popen([build(PROGRAM), c.url(), c.token], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def ask(self, line: str) -> str:
        """Takes a table and an id to write, or a time from which to resend."""
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(line + "\n")
        return str(self.process.stdout.readline().strip())
