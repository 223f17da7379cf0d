package interchange

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

// cutMessage takes the first message off an IPC stream, and returns io.EOF at its end. It panics if the stream is cut short.
func cutMessage(stream []byte) (metadata, body, rest []byte, err error) {
	if len(stream) == 0 {
		return nil, nil, nil, io.EOF
	}
	rest, ok := bytes.CutPrefix(stream, []byte{0xff, 0xff, 0xff, 0xff})
	if !ok {
		return nil, nil, nil, errors.New("a message lacks its marker (the stream format is needed, not the file format)")
	}
	size := int(binary.LittleEndian.Uint32(rest))
	if rest = slices.Clip(rest[4:]); size == 0 && len(rest) > 0 {
		return nil, nil, nil, errors.New("more follows the end of the stream")
	} else if size == 0 {
		return nil, nil, nil, io.EOF
	}
	metadata, rest = rest[:size:size], rest[size:]
	length := flatTable{Bytes: metadata}.at(0).int64At(messageBodyLength)
	return metadata, rest[:length:length], rest[length:], nil
}

// messagesInPlace is an ipc.MessageReader whose messages point into the stream. The library's own copies each.
type messagesInPlace struct{ rest []byte }

func (m *messagesInPlace) Message() (*ipc.Message, error) {
	metadata, body, rest, err := cutMessage(m.rest)
	if m.rest = rest; err != nil {
		return nil, err
	}
	return ipc.NewMessage(memory.NewBufferBytes(metadata), memory.NewBufferBytes(body)), nil
}

func (*messagesInPlace) Retain()  {}
func (*messagesInPlace) Release() {}

// readInPlace returns a reader that leaves the stream as it is. A write's body may be parsed again.
func readInPlace(stream []byte, allocator memory.Allocator) (*ipc.Reader, error) {
	reader, err := ipc.NewReaderFromMessageReader(&messagesInPlace{stream}, ipc.WithAllocator(allocator), ipc.WithEnsureNativeEndian(false))
	if err != nil || reader.Schema().IsNativeEndian() {
		return reader, err
	}
	reader.Release()
	return ipc.NewReader(bytes.NewReader(stream), ipc.WithAllocator(allocator)) // which swaps the bytes in its copy
}
