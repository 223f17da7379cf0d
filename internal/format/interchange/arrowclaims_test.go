package interchange

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime/debug"
	"strconv"
	"strings"
	"testing"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
)

// messagesOf returns the metadata of each message of a stream, in place.
func messagesOf(stream []byte) (messages []flatTable) {
	for size := binary.LittleEndian.Uint32(stream[4:]); size > 0; size = binary.LittleEndian.Uint32(stream[4:]) {
		message := flatTable{Bytes: stream[8:][:size]}.at(0)
		messages, stream = append(messages, message), stream[8+size:][message.int64At(messageBodyLength):]
	}
	return messages
}

// Releases of the lz4 library up to 4.1.34 call themselves once for each of these, which ends the process.
func TestRepeatedLegacyMagicOfLZ4TakesNoStack(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(1 << 20))
	noise := make([]string, 50_000)
	for i := range noise {
		noise[i] = strconv.Quote(strconv.FormatInt(rand.Int64(), 10))
	}
	body := arrowStream("long", arrayOf(arrow.PrimitiveTypes.Int64, "["+strings.Join(noise, ",")+"]"), ipc.WithLZ4())
	frame := body[bytes.Index(body, []byte{0x04, 0x22, 0x4d, 0x18}) : len(body)-8]
	copy(frame, bytes.Repeat([]byte{0x02, 0x21, 0x4c, 0x18}, len(frame)/4))
	f, err := FromArrow(allTypes, body, limit)
	expect(t, allTypes, "legacy frames", f, err, "no Arrow IPC stream")
}

func TestWhatArrowsOffsetsShareIsCountedEachTime(t *testing.T) {
	long := arrayOf(arrow.PrimitiveTypes.Int64, "[1, 2, 3, 4, 5, 6, 7, 8]")
	schema := arrow.NewSchema([]arrow.Field{{Name: "long", Type: long.DataType()}}, nil)
	stream := func(batches int) []byte {
		keys, values := make([]string, 32), make([]string, 32)
		values[0] = strings.Repeat("x", 64<<10)
		var out bytes.Buffer
		w := ipc.NewWriter(&out, ipc.WithSchema(schema))
		for range batches {
			must(0, w.Write(array.NewRecordBatchWithMetadata(schema, []arrow.Array{long}, 8, arrow.NewMetadata(keys, values))))
		}
		must(0, w.Close())
		return out.Bytes()
	}
	check := func(name string, body []byte, want string) {
		f, err := FromArrow(allTypes, body, limit)
		expect(t, allTypes, name, f, err, want)
	}

	body := stream(80)
	check("much metadata that is all there", body, `"long":8`)
	for _, batch := range messagesOf(body)[1:] {
		start, count := batch.vector(messageMetadata, 4)
		for i := range count {
			binary.LittleEndian.PutUint32(batch.Bytes[start+4*i:], uint32(int(batch.at(start).Pos)-start-4*i))
		}
	}
	check("entries that share a value", body, "metadata is too large")

	body = stream(1)
	batch := messagesOf(body)[1].child(messageHeader)
	start, _ := batch.vector(batchBuffers, 16)
	copy(batch.Bytes[start:], batch.Bytes[start+16:][:16])
	check("buffers that share their bytes", body, "buffers are larger")
}
