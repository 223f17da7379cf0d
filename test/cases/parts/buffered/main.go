// Buffered passes each line of its input through one Writer, and prints what became of it. Its arguments are a token and URLs.
// At the end of its input it closes the Writer, and fails if any write has then not ended.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"sync"
	"time"

	"github.com/turntable-db/turntable/client"
)

func main() {
	c, err := client.New(client.Config{Token: os.Args[1], URLs: os.Args[2:], TryTimeout: 2 * time.Second, RetryFor: 8 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	writer := c.NewWriter(client.WriterConfig{MaxBytes: 256 << 10})
	var reports sync.WaitGroup
	var all []*client.Pending
	for input := json.NewDecoder(os.Stdin); input.More(); {
		var line struct {
			Table string
			Write client.Write
		}
		if err := input.Decode(&line); err != nil {
			log.Fatal(err)
		}
		pending, err := writer.Write(context.Background(), line.Table, line.Write)
		if err != nil {
			log.Fatal(err)
		}
		number := len(all)
		all = append(all, pending)
		reports.Go(func() { report(number, pending) })
	}
	log.Println("closed:", writer.Close(context.Background()))
	for _, pending := range all {
		select {
		case <-pending.Done():
		default:
			log.Fatal("a write has outlasted Close")
		}
	}
	reports.Wait()
}

// report prints a write's number, the status that its outcome stands for, its receipt or error, and whether it was retried.
func report(number int, pending *client.Pending) {
	receipt, err := pending.Wait()
	status, answer := 200, any(receipt)
	if err != nil {
		status, answer = 503, map[string]string{"error": err.Error()}
	}
	if unknown := new(*client.UnknownOutcomeError); errors.As(err, unknown) {
		status = 504
	}
	line, err := json.Marshal([]any{number, status, answer, receipt.Retried})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(string(line))
}
