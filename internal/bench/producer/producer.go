// Package producer speaks Kafka's protocol one request at a time, for the benchmark and for tests.
// A real producer would hide its attempts, and choose their nodes and their order itself.
package producer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/table"
)

const maxResponse = 16 << 20

// Conn is not safe for concurrent use.
type Conn struct {
	formatter kmsg.RequestFormatter
	net.Conn
	reader         *bufio.Reader
	buffer         []byte
	sent, received int32
}

// New sends nothing.
func New(conn net.Conn) *Conn { return &Conn{Conn: conn, reader: bufio.NewReaderSize(conn, 512)} }

// SignIn uses SASL/PLAIN.
func (c *Conn) SignIn(token string) error {
	if _, err := c.Call(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}); err != nil {
		return err
	}
	response, err := c.Call(&kmsg.SASLAuthenticateRequest{Version: 1, SASLAuthBytes: []byte("\x00any\x00" + token)})
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(response.(*kmsg.SASLAuthenticateResponse).ErrorCode)
}

// Send does not wait for the answer.
func (c *Conn) Send(q kmsg.Request) error {
	c.sent++
	c.buffer = c.formatter.AppendRequest(c.buffer[:0], q, c.sent)
	_, err := c.Write(c.buffer)
	return err
}

// Receive reads the answer to q, which must be the oldest request that has had none.
func (c *Conn) Receive(q kmsg.Request) (kmsg.Response, error) {
	var header [8]byte
	if _, err := io.ReadFull(c.reader, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:]) - 4
	if c.received++; size > maxResponse || int32(binary.BigEndian.Uint32(header[4:])) != c.received {
		return nil, errors.New("the answer is malformed, or out of order")
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(c.reader, body); err != nil {
		return nil, err
	}
	response := q.ResponseKind()
	return response, response.ReadFrom(body)
}

// Call is Send and Receive.
func (c *Conn) Call(q kmsg.Request) (kmsg.Response, error) {
	if err := c.Send(q); err != nil {
		return nil, err
	}
	return c.Receive(q)
}

// NewID asks for a producer id.
func (c *Conn) NewID() (int64, error) {
	response, err := c.Call(&kmsg.InitProducerIDRequest{Version: 1})
	if err != nil {
		return 0, err
	}
	r := response.(*kmsg.InitProducerIDResponse)
	return r.ProducerID, kerr.ErrorForCode(r.ErrorCode)
}

// Produce sends a request with one batch, and returns the answer for that batch.
func (c *Conn) Produce(q *kmsg.ProduceRequest) (kmsg.ProduceResponseTopicPartition, error) {
	return Answer(c.Call(q))
}

// Answer picks the one batch's answer out of a response.
func Answer(response kmsg.Response, err error) (none kmsg.ProduceResponseTopicPartition, _ error) {
	if err != nil {
		return none, err
	}
	if topics := response.(*kmsg.ProduceResponse).Topics; len(topics) == 1 && len(topics[0].Partitions) == 1 {
		return topics[0].Partitions[0], nil
	}
	return none, errors.New("the answer is not for one batch")
}

// Batch is some records for one partition.
type Batch struct {
	Topic     string
	Partition int32
	ID        int64 // -1 for none
	Epoch     int16
	Sequence  int32
	Time      time.Time
	Values    [][]byte
	// Rest, if set, gives the record of each value its key, headers and timestamp.
	Rest func(i int, r *kmsg.Record)
	// Compress, if set, returns the records as they are to be sent, and the number of its codec.
	Compress func(records []byte) ([]byte, int16)
}

// Request returns one with only this batch, which the node may work on for timeout.
func (b Batch) Request(timeout time.Duration) *kmsg.ProduceRequest {
	return &kmsg.ProduceRequest{Version: 8, Acks: -1, TimeoutMillis: int32(timeout.Milliseconds()), Topics: []kmsg.ProduceRequestTopic{{
		Topic: b.Topic, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: b.Partition, Records: b.Encode()}},
	}}}
}

// Encode returns the batch in format 2.
func (b Batch) Encode() []byte {
	count, size := int32(len(b.Values)), 0
	for _, value := range b.Values {
		size += len(value) + 12
	}
	batch := kmsg.RecordBatch{
		Magic: 2, PartitionLeaderEpoch: -1, NumRecords: count, LastOffsetDelta: count - 1, Records: make([]byte, 0, size),
		FirstTimestamp: b.Time.UnixMilli(), MaxTimestamp: b.Time.UnixMilli(), ProducerID: b.ID, ProducerEpoch: b.Epoch, FirstSequence: b.Sequence,
	}
	var scratch []byte
	record := new(kmsg.Record)
	for i, value := range b.Values {
		if *record = (kmsg.Record{OffsetDelta: int32(i), Value: value}); b.Rest != nil {
			b.Rest(i, record)
		}
		// A length of 0 takes one byte, which the real length replaces.
		scratch = record.AppendTo(scratch[:0])
		batch.Records = append(binary.AppendVarint(batch.Records, int64(len(scratch)-1)), scratch[1:]...)
	}
	if b.Compress != nil {
		batch.Records, batch.Attributes = b.Compress(batch.Records)
	}
	const lengthEnd, checksumAt, headerSize = 12, 17, 61
	batch.Length = int32(headerSize - lengthEnd + len(batch.Records))
	encoded := batch.AppendTo(make([]byte, 0, headerSize+len(batch.Records)))
	binary.BigEndian.PutUint32(encoded[checksumAt:], table.Checksum(encoded[checksumAt+4:]))
	return encoded
}

// SetClientID gives the next requests one.
func (c *Conn) SetClientID(id string) {
	c.formatter = *kmsg.NewRequestFormatter(kmsg.FormatterClientID(id))
}
