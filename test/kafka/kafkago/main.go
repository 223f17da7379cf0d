// Command kafkago sends each line of its input with kafka-go's default settings: kafkago BROKER TOPIC TOKEN.
// With the further word consume, it prints the topic's records as reader.py does.
// It is a module of its own, so that Turntable does not depend on that client.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"

	"github.com/segmentio/kafka-go"
	"github.com/segmentio/kafka-go/sasl/plain"
)

func consume() {
	r := kafka.NewReader(kafka.ReaderConfig{
		Brokers: os.Args[1:2], Topic: os.Args[2], GroupID: os.Args[2],
		Dialer: &kafka.Dialer{SASLMechanism: plain.Mechanism{Username: "any", Password: os.Args[3]}},
	})
	for {
		m, err := r.FetchMessage(context.Background())
		if err != nil {
			log.Fatal(err)
		}
		headers := ""
		for _, h := range m.Headers {
			headers += h.Key + "=" + string(h.Value)
		}
		fmt.Println(m.Partition, m.Offset, m.Time.UnixMilli(), string(m.Key), string(m.Value), headers)
	}
}

func main() {
	if len(os.Args) > 4 {
		consume()
	}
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
