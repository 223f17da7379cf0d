"""Promise 4. Three of nine nodes go silent, as a zone does, and they come first in the list of URLs. The other six take writes.
Every Go client with default settings must have its write acknowledged within 15 s. About a third meet two or three silent nodes in a row, which costs 30 or 70 s.

A client begins at a random URL, which is why there are many here."""
import pathlib
import subprocess
import tempfile

from _silent_third import PATIENCE, silent_third
from harness import main

CLIENTS = 100
PROGRAM = """package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/turntable-db/turntable/client"
)

func main() {
	for i := range CLIENTS {
		go func() {
			began := time.Now()
			c, err := client.New(client.Config{URLs: os.Args[1:], Token: os.Getenv("TOKEN")})
			if err == nil {
				_, err = client.Append(context.Background(), c, "t", []map[string]any{{"id": i}})
			}
			if err != nil {
				fmt.Fprintln(os.Stderr, err)
				return
			}
			fmt.Println(time.Since(began).Seconds())
		}()
	}
	time.Sleep(SECONDS * time.Second)
}
""".replace("CLIENTS", str(CLIENTS)).replace("SECONDS", str(PATIENCE + 1))


def case():
    folder = pathlib.Path(tempfile.mkdtemp())
    (folder / "depots.go").write_text(PROGRAM)
    subprocess.run(["go", "build", "-o", folder / "depots", folder / "depots.go"], check=True)  # with the client of the checkout in the current folder

    def depots(urls, token):
        return CLIENTS, map(float, subprocess.check_output([folder / "depots", *urls], env={"TOKEN": token}).split())
    silent_third(depots)


main(case)
