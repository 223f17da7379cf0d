package mesh

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"testing"
)

func FuzzReadFrame(f *testing.F) {
	f.Add(appendFrame(appendFrame(nil, []byte(greeting)), nil))
	f.Add(binary.AppendUvarint(nil, 1<<63))
	f.Fuzz(func(t *testing.T, stream []byte) {
		in := bufio.NewReader(bytes.NewReader(stream))
		for frame, err := readFrame(in); err == nil; frame, err = readFrame(in) {
			if !bytes.Contains(stream, frame) {
				t.Fatalf("read a frame that was never sent: %q", frame)
			}
		}
	})
}
