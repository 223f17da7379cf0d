// Godoors times one door of the Go client or of a Kafka client, for `make doors`.
// It takes the rows to write as NDJSON on standard input. It prints the seconds, and then the rows that it has read.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"iter"
	"log"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/client"
)

const smallWrite = 10 // rows

type trial struct {
	brokers, table, token string
	count, piece          int
	client                *client.Client
	lines, got            [][]byte
	rows                  []map[string]any
}

func main() {
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() (err error) {
	t := &trial{token: os.Getenv("TURNTABLE_TOKEN")}
	urls := flag.String("urls", "", "the nodes, with commas between them")
	flag.StringVar(&t.brokers, "brokers", "", "their Kafka addresses")
	flag.StringVar(&t.table, "table", "", "the table")
	flag.IntVar(&t.count, "rows", 0, "how many rows to wait for")
	flag.IntVar(&t.piece, "piece", 1, "the rows in each Append")
	flag.Parse()
	door := map[string]func(context.Context) error{
		"append": t.append, "writer": t.write, "produce": t.produce, "rows": t.read, "follow": t.follow, "consume": t.consume,
		"named": t.writers(rand.Text), "unnamed": t.writers(func() string { return "" }),
	}[flag.Arg(0)]
	if door == nil {
		return fmt.Errorf("there is no door %q", flag.Arg(0))
	}
	if t.client, err = client.New(client.Config{URLs: strings.Split(*urls, ","), Token: t.token}); err != nil {
		return err
	}
	if err := t.take(os.Stdin); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	start := time.Now()
	if err := door(ctx); err != nil {
		return err
	}
	seconds := time.Since(start).Seconds()
	_, err = fmt.Printf("%f\n%s", seconds, bytes.Join(t.got, []byte("\n")))
	return err
}

func (t *trial) take(input io.Reader) error {
	all, err := io.ReadAll(input)
	if err != nil {
		return err
	}
	for line := range bytes.Lines(all) {
		var row map[string]any
		decoder := json.NewDecoder(bytes.NewReader(line))
		decoder.UseNumber()
		if err := decoder.Decode(&row); err != nil {
			return err
		}
		t.lines, t.rows = append(t.lines, bytes.TrimSpace(line)), append(t.rows, row)
	}
	return nil
}

func (t *trial) append(ctx context.Context) error {
	for rows := range slices.Chunk(t.rows, t.piece) {
		if _, err := client.Append(ctx, t.client, t.table, rows); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) write(ctx context.Context) error {
	writer := t.client.NewWriter(client.WriterConfig{})
	for rows := range slices.Chunk(t.rows, smallWrite) {
		if _, err := client.AppendTo(ctx, writer, t.table, rows); err != nil {
			return err
		}
	}
	return writer.Close(ctx)
}

// writers gives each small write a request of its own, under a key from a function.
func (t *trial) writers(key func() string) func(context.Context) error {
	return func(ctx context.Context) error {
		var all errgroup.Group
		all.SetLimit(200)
		for lines := range slices.Chunk(t.lines, smallWrite) {
			all.Go(func() error {
				_, err := t.client.Write(ctx, t.table, client.Write{Body: bytes.Join(lines, []byte("\n")), Key: key()})
				return err
			})
		}
		return all.Wait()
	}
}

func (t *trial) read(ctx context.Context) error {
	return t.collect(t.client.Rows(ctx, t.table, client.Query{}))
}

// follow resumes before the table's first row, so that all rows come by the stream.
func (t *trial) follow(ctx context.Context) error {
	described, err := t.client.Table(ctx, t.table)
	if err != nil {
		return err
	}
	return t.collect(t.client.Follow(ctx, t.table, client.Query{After: 1, Generation: described.Generation, Limit: int64(t.count)}))
}

func (t *trial) collect(rows iter.Seq2[json.RawMessage, error]) error {
	for row, err := range rows {
		if err != nil {
			return err
		}
		t.got = append(t.got, bytes.TrimSpace(row))
	}
	return nil
}

func (t *trial) kafka(option kgo.Opt) (*kgo.Client, error) {
	return kgo.NewClient(option, kgo.SeedBrokers(strings.Split(t.brokers, ",")...), kgo.SASL(plain.Auth{User: "any", Pass: t.token}.AsMechanism()))
}

func (t *trial) produce(ctx context.Context) error {
	producer, err := t.kafka(kgo.DefaultProduceTopic(t.table))
	if err != nil {
		return err
	}
	defer producer.Close()
	records := make([]*kgo.Record, len(t.lines))
	for i, line := range t.lines {
		records[i] = kgo.SliceRecord(line)
	}
	return producer.ProduceSync(ctx, records...).FirstErr()
}

// consume leaves its client open, since closing would time the end of a fetch that waits for more.
func (t *trial) consume(ctx context.Context) error {
	consumer, err := t.kafka(kgo.ConsumeTopics(t.table))
	for err == nil && len(t.got) < t.count {
		fetches := consumer.PollFetches(ctx)
		fetches.EachRecord(func(r *kgo.Record) { t.got = append(t.got, r.Value) })
		err = fetches.Err()
	}
	return err
}
