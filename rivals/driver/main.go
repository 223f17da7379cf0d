// Command driver has the parts of the comparison with rivals that Python is too slow for.
// compare.py starts them, and docs/rivals.md describes the method.
//
//	driver load PROTOCOL ADDRESS...       sends the loads and makes the checks that stdin asks for
//	driver batch LISTEN COMMAND...        gathers writes, and hands them to COMMAND in batches
//	driver delay LISTEN SERVER ROUND-TRIP adds latency to a TCP server
//	driver count LISTEN SERVER            counts an S3 server's PUT-priced requests
package main

import (
	"log"
	"os"
)

func main() {
	commands := map[string]func(first string, rest []string) error{"load": drive, "batch": batch, "delay": addDelay, "count": countPuts}
	if len(os.Args) < 4 || commands[os.Args[1]] == nil {
		log.Fatal("usage: driver load|batch|delay|count ARGUMENT ARGUMENT...")
	}
	if err := commands[os.Args[1]](os.Args[2], os.Args[3:]); err != nil {
		log.Fatal(err)
	}
}
