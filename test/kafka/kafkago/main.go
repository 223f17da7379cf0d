// Command kafkago sends each line of its input with kafka-go's default settings: kafkago BROKER TOPIC TOKEN.
// It is a module of its own, so that Turntable does not depend on that client.
package main

import (
	"bufio"
	"context"
	"log"
	"os"

	"github.com/segmentio/kafka-go"
	"github.com/segmentio/kafka-go/sasl/plain"
)

func main() {
	w := &kafka.Writer{
		Addr: kafka.TCP(os.Args[1]), Topic: os.Args[2],
		Transport: &kafka.Transport{SASL: plain.Mechanism{Username: "any", Password: os.Args[3]}},
	}
	var messages []kafka.Message
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		messages = append(messages, kafka.Message{Value: []byte(lines.Text())})
	}
	if err := w.WriteMessages(context.Background(), messages...); err != nil {
		log.Fatal(err)
	}
	if err := w.Close(); err != nil {
		log.Fatal(err)
	}
}
