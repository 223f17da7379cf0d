package kafka

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy/xerial"
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/door"
	"github.com/turntable-db/turntable/internal/server/kafka/coordinator"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/admission"
	"github.com/turntable-db/turntable/internal/write/topics"
)

const testMaxBody = 64 << 10

var schema = table.Schema{{ID: 1, Name: "n", Type: table.Type{Primitive: table.Long}}}

// fake lands every write.
type fake struct {
	serial atomic.Uint64
}

func (*fake) Ready() error                                   { return nil }
func (*fake) Epoch() table.Epoch                             { return 100 }
func (*fake) Find(context.Context, string) (table.ID, error) { return 1, nil }
func (*fake) Known(string) (table.ID, uint64, bool)          { return 1, 0, true }
func (*fake) Names(context.Context) ([]string, error)        { return nil, nil }
func (*fake) Append(write.Write) (table.Receipt, error)      { return table.Receipt{Version: 1}, nil }

func (f *fake) NextSerial(context.Context) (uint64, table.Epoch, error) {
	return f.serial.Add(1), 100, nil
}

func (*fake) Prepare(_ context.Context, _ string, parse func(table.Root) (rows.File, error)) (write.Write, error) {
	file, err := parse(table.Root{Schema: schema})
	return write.Write{Table: 1, File: file}, err
}

func (*fake) Landing(context.Context, write.Write, []table.ID) (uint64, uint64, error) {
	return 0, 0, nil
}

func (*fake) FormerTables(context.Context, *write.Write, table.Epoch) ([]table.ID, error) {
	return nil, nil
}

func (*fake) CheckNotLost(context.Context, *write.Write, table.Epoch) error {
	return nil
}

func (*fake) StreamEnd(context.Context, *write.Write, []table.ID) (table.Place, bool, error) {
	return 0, false, nil
}

func (*fake) LastReleased(context.Context, string) (map[table.ID]int64, error) { return nil, nil }

func (*fake) ReadID(context.Context, table.ID, uint64) (table.Snapshot, error) {
	return table.Snapshot{}, table.ErrNotFound
}

func (*fake) Status() *member.Status { return new(member.Status) }

type noTopics struct{ topics.Catalog }

func (noTopics) Topics(_ context.Context, known *catalog.Topics) (*catalog.Topics, error) {
	return known, nil
}

func newServer(f *fake) *Server {
	logs := &coordinator.Logs{Writes: f, Open: func(context.Context, string, scan.Query) (coordinator.Rows, error) { return nil, table.ErrNotFound }}
	return New(Config{
		Groups:    coordinator.New(coordinator.Config{Candidates: func() []member.Member { return nil }}),
		Directory: &coordinator.Directory{Logs: logs, Access: &coordinator.Access{Auth: auth.AdminToken("token")}},
		Writes:    f, Account: admission.New(0, 0), Catalog: f, Auth: auth.AdminToken("token"), MaxBody: testMaxBody,
		Door: door.New(door.Config{}), Watchlist: &door.Watchlist{Auth: auth.AdminToken("token")},
		Topics:  topics.New(context.Background(), topics.Config{Catalog: noTopics{}}),
		Members: func() []member.Member { return nil },
		Brokers: func() []member.Member { return []member.Member{{Incarnation: 1, Kafka: "host:1"}} },
	})
}

func (s *Server) open(raw net.Conn) *conn {
	accepted, _ := s.Door.Open(s.ctx, raw) // which fails only once the server is closed
	return s.newConn(accepted)
}

// script is a connection on which a client has sent some bytes.
type script struct {
	net.Conn
	sent io.Reader
}

func (s script) Read(p []byte) (int, error)     { return s.sent.Read(p) }
func (script) Write(p []byte) (int, error)      { return len(p), nil }
func (script) Close() error                     { return nil }
func (script) RemoteAddr() net.Addr             { return nil }
func (script) SetDeadline(time.Time) error      { return nil }
func (script) SetReadDeadline(time.Time) error  { return nil }
func (script) SetWriteDeadline(time.Time) error { return nil }

func frames(requests ...kmsg.Request) (all []byte) {
	for _, q := range requests {
		all = append(all, new(kmsg.RequestFormatter).AppendRequest(nil, q, 1)...)
	}
	return all
}

func compress(codec int16, records []byte) []byte {
	codecs := []kgo.CompressionCodec{gzipCodec: kgo.GzipCompression(), kgo.SnappyCompression(), kgo.Lz4Compression(), kgo.ZstdCompression()}
	compressor, _ := kgo.DefaultCompressor(codecs[codec])
	compressed, _ := compressor.Compress(new(bytes.Buffer), records)
	return compressed
}

func sample(id int64, sequence int32) producer.Batch {
	return producer.Batch{Topic: "t", ID: id, Sequence: sequence, Values: [][]byte{[]byte(`{"n":1}`), []byte("{\n \"n\": 2\n}\n")}}
}

// FuzzConnection sends anything after signing in. Nothing may panic or hang, keep its admission, or
// take memory out of all proportion.
func FuzzConnection(f *testing.F) {
	id := ownerOf(nil, "token").sign(1 << 50)
	f.Add(frames(sample(id, 0).Request(0), sample(id, 2).Request(0), sample(id, 9).Request(0), sample(-1, 0).Request(0)))
	f.Add(frames(&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}}, &kmsg.InitProducerIDRequest{},
		&kmsg.ApiVersionsRequest{Version: 3}, &kmsg.FindCoordinatorRequest{Version: 2},
		&kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{{Partitions: make([]kmsg.ListOffsetsRequestTopicPartition, 1)}}},
		&kmsg.FetchRequest{Version: 11, Topics: []kmsg.FetchRequestTopic{{Partitions: make([]kmsg.FetchRequestTopicPartition, 1)}}}))
	f.Add(frames(&kmsg.JoinGroupRequest{Version: 5, Group: "g"}, &kmsg.ListGroupsRequest{}, &kmsg.DescribeGroupsRequest{Groups: []string{"g"}},
		&kmsg.OffsetCommitRequest{Version: 7, Group: "g", Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "t", Partitions: make([]kmsg.OffsetCommitRequestTopicPartition, 1)}}}))
	signIn := frames(&kmsg.SASLHandshakeRequest{Version: 1, Mechanism: "PLAIN"}, &kmsg.SASLAuthenticateRequest{SASLAuthBytes: []byte("\x00\x00token")})
	f.Fuzz(func(t *testing.T, sent []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		writes := new(fake)
		s := newServer(writes)
		s.open(script{sent: bytes.NewReader(sent)}).serve()
		s.open(script{sent: io.MultiReader(bytes.NewReader(signIn), bytes.NewReader(sent))}).serve()
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 32<<20+2000*uint64(len(sent)) {
			t.Errorf("%d bytes took %d", len(sent), after.TotalAlloc-before.TotalAlloc)
		}
		for began := time.Now(); s.Account.InProgress() != 0; runtime.Gosched() {
			if time.Since(began) > 5*time.Second {
				t.Fatal("a batch has kept its admission")
			}
		}
		if s.connections.Load() != 0 || s.Door.Conns() != 0 || s.Watchlist.Len() != 0 || s.Account.Arriving().Held() != 0 || s.remembered.Load() != 0 {
			t.Error("a closed connection still holds something")
		}
	})
}

// FuzzRecords starts behind the checksum, which FuzzConnection seldom gets past. Whatever is
// accepted must have the values that kmsg finds, and make one row or reject of each.
func FuzzRecords(f *testing.F) {
	records := sample(-1, 0).Encode()[61:]
	f.Add(records, uint8(uncompressed), uint8(2))
	f.Add(xerial.Encode(nil, records), uint8(snappyCodec), uint8(2))
	for codec := int16(gzipCodec); codec <= zstdCodec; codec++ {
		f.Add(compress(codec, records), uint8(codec), uint8(2))
	}
	f.Fuzz(func(t *testing.T, records []byte, codec, count uint8) {
		var err error
		if codec != uncompressed {
			if records, err = inflate(int16(codec), records, testMaxBody, func(int64) error { return nil }); len(records) > testMaxBody {
				t.Fatalf("it came to %d bytes", len(records))
			}
		}
		list, listErr := checkRecords(records, int32(count))
		if err != nil || listErr != nil {
			return
		}
		if file, err := rows.FromRecords(schema, list.values, rows.Divert("t", time.Now())); err != nil && count > 0 || file.Rows+file.Rejects != int64(count) {
			t.Fatalf("%d records made %d rows and %d rejects: %v", count, file.Rows, file.Rejects, err)
		}
		var values []byte
		for got := range list.all {
			length, n := binary.Varint(records)
			var record kmsg.Record
			if err := record.ReadFrom(records[:n+int(length)]); err != nil {
				t.Fatal(err)
			}
			records = records[n+int(length):]
			same := func(a, b []byte) bool { return bytes.Equal(a, b) && (a == nil) == (b == nil) }
			sameHeader := func(a rows.Header, b kmsg.Header) bool { return string(a.Key) == b.Key && same(a.Value, b.Value) }
			headers, _ := got.appendHeaders(nil)
			if !same(got.value, record.Value) || !same(got.key, record.Key) || got.sinceFirst != record.TimestampDelta64 ||
				!slices.EqualFunc(headers, record.Headers, sameHeader) {
				t.Fatalf("%+v became %+v with the headers %q", record, got, headers)
			}
			values = kbin.AppendVarintBytes(values, record.Value)
		}
		if list.digest() != table.Digest(values) {
			t.Fatal("the digest is not that of earlier releases")
		}
	})
}

func TestEveryCodecStopsAtTheLimit(t *testing.T) {
	for codec := int16(gzipCodec); codec <= zstdCodec; codec++ {
		for _, size := range []int{testMaxBody, testMaxBody + 1, 50 * testMaxBody} {
			var reserved int64
			got, err := inflate(codec, compress(codec, make([]byte, size)), testMaxBody, func(n int64) error { reserved = n; return nil })
			if fits := size == testMaxBody; fits && len(got) != size || !fits && codeOf(err).Message != "RECORD_LIST_TOO_LARGE" || reserved != testMaxBody {
				t.Errorf("codec %d, %d bytes: got %d in %d, and %v", codec, size, len(got), reserved, err)
			}
		}
	}
}

func TestConnectionsShareOneBoundOnTheirStreams(t *testing.T) {
	s := newServer(new(fake))
	for range 8 {
		c := s.open(script{})
		for i := range int64(maxStreams / 2) {
			b := &batch{mu: &c.ordering}
			if _, err := c.join(b, "t", 0, &kmsg.RecordBatch{ProducerID: c.owner.sign(i << checkBits), NumRecords: 1}); err != nil {
				t.Fatal(err)
			}
			if i > 0 {
				_, _ = b.Tell()
			}
		}
		if c.streams[streamKey{"t", 0, c.owner.sign(0)}] == nil {
			t.Error("a stream with a batch under way was forgotten")
		}
	}
	if n := s.remembered.Load(); n > maxStreams+8*2*ownStreams || n < maxStreams {
		t.Errorf("%d streams are remembered", n)
	}
}

func TestIDsAreUniqueAndKnowTheirEpoch(t *testing.T) {
	catalog, seen := new(fake), map[int64]bool{}
	nodes := []*producerIDs{{catalog: catalog}, {catalog: catalog}}
	for i := range 10 * idsAtOnce {
		id, _ := nodes[i%2].issue(t.Context())
		if id = ownerOf(nil, "token").sign(id); id < 0 || seen[id] || issuedIn(id, 99) != 100 || issuedIn(id, 1<<epochBits) != 100 {
			t.Fatalf("id %d is wrong", id)
		}
		seen[id] = true
	}
}
