// Depots writes to the table t once a second with each of 100 default clients, for 30 s.
// Its arguments are a token and URLs. It prints each write's id, and the seconds at which it was due and that it waited.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/turntable-db/turntable/client"
)

func main() {
	const depots, seconds = 100, 30
	began := time.Now()
	var all sync.WaitGroup
	for depot := range depots {
		all.Go(func() {
			c, err := client.New(client.Config{Token: os.Args[1], URLs: os.Args[2:]})
			for id := depot; err == nil && id < depots*seconds; id += depots {
				due := time.Duration(id) * time.Second / depots
				time.Sleep(due - time.Since(began))
				_, err = client.Append(context.Background(), c, "t", []map[string]int{{"id": id}})
				fmt.Println(id, due.Seconds(), (time.Since(began) - due).Seconds())
			}
			if err != nil {
				log.Fatal(err)
			}
		})
	}
	all.Wait()
}
