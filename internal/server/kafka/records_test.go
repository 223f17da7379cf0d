package kafka

import (
	"bytes"
	"runtime/debug"
	"testing"
)

// Releases of the lz4 library up to 4.1.34 call themselves once for each legacy magic number, which ends the process.
func TestRepeatedFramesTakeNoStack(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(1 << 20))
	skippable := "\x50\x2a\x4d\x18\x00\x00\x00\x00"
	for codec, frames := range map[int16][]string{
		lz4Codec:  {"\x02\x21\x4c\x18", skippable, "\x04\x22\x4d\x18\x60\x40\x82\x00\x00\x00\x00"},
		zstdCodec: {skippable, "\x28\xb5\x2f\xfd\x20\x00\x01\x00\x00"},
		gzipCodec: {"\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\xff\x03\x00\x00\x00\x00\x00\x00\x00\x00\x00"},
	} {
		for _, empty := range frames {
			if records, _ := inflate(codec, bytes.Repeat([]byte(empty), 50_000), testMaxBody, func(int64) error { return nil }); len(records) > 0 {
				t.Errorf("%q stands for %d bytes", empty, len(records))
			}
		}
	}
}
