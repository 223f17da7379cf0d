package model

import (
	"bytes"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/server/kafka"
	"github.com/turntable-db/turntable/test/model/data"
)

// produce sends rows as one batch of a Kafka producer, through any node, and perhaps again through another.
func (r *run) produce() {
	columns, rows, byID := r.drawRows(maxRowsInAWrite)
	columns, rows, byID = r.asAnotherFirmware(ndjsonType, false, columns, rows, byID)
	b := producer.Batch{Topic: r.table, Partition: int32(r.random.IntN(kafka.Partitions)), Time: time.Now()}
	for i, size := 0, 0; i < len(rows) && size < maxBody/4; i++ {
		b.Values = append(b.Values, r.random.NDJSON(columns, rows[i:i+1]))
		size += len(b.Values[i]) + 16
	}
	w := &write{rows: byID[:len(b.Values)], partition: b.Partition + 1}
	if r.keying != nil {
		keys := r.withTombstones(w, b.Values)
		b.Rest = func(i int, record *kmsg.Record) { record.Key = keys[i] }
	} else {
		b.Values, w.rejects = r.spoil(b.Values, "")
	}
	codec := data.Pick(r.random, kgo.NoCompression(), kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression())
	if compressor, _ := kgo.DefaultCompressor(codec); compressor != nil {
		b.Compress = func(records []byte) ([]byte, int16) {
			compressed, used := compressor.Compress(new(bytes.Buffer), records)
			return compressed, int16(used)
		}
	}
	r.note("%d rows as a Kafka batch, with %v", len(b.Values), codec)

	var offsets []int64
	for range data.Pick(r.random, 1, 1, 2) {
		raw, err := net.Dial("tcp", data.Pick(r.random, r.brokers...))
		r.must(err)
		defer raw.Close()
		raw.SetDeadline(time.Now().Add(patience))
		conn := producer.New(raw)
		if r.must(conn.SignIn(r.token)); b.ID == 0 {
			b.ID, err = conn.NewID()
			r.must(err)
		}
		answer, err := conn.Produce(b.Request(patience))
		for ; err == nil && kerr.IsRetriable(kerr.ErrorForCode(answer.ErrorCode)); time.Sleep(100 * time.Millisecond) {
			answer, err = conn.Produce(b.Request(patience))
		}
		if r.must(err); answer.ErrorCode != 0 {
			r.Fatalf("a batch got %v: %s", kerr.ErrorForCode(answer.ErrorCode), *answer.ErrorMessage)
		}
		offsets = append(offsets, answer.BaseOffset)
	}
	line, received := r.nextChange(), int64(0)
	for _, c := range r.model {
		for _, w := range c.history.Writes {
			received += int64(w.Rows + w.Rejected)
		}
	}
	const jump = 1_000_000 // A table whose name others have had begins at a multiple of this.
	if len(line.Writes) != 1 || (offsets[0]-received)%jump != 0 || offsets[len(offsets)-1] != offsets[0] {
		r.Fatalf("after %d rows and rejects a batch was told the offsets %v, and made %+v", received, offsets, line)
	}
	w.key, w.version = line.Writes[0].Key, line.Version
	r.appended(w)
	r.reached.add("Kafka batches", 1)
}
