package cluster

import (
	"bytes"
	"compress/flate"
	"encoding/base64"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
)

var (
	zstdMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}
	base64Run = regexp.MustCompile(`"[A-Za-z0-9+/]{8,}=*"`)
)

// Unpack returns an object's bytes and all that is encoded in them: zstd frames in packs, Parquet
// and the history, deflated blocks in Avro, and base64 in JSON. It goes by no stored offset, so it
// also decodes what nothing refers to.
func Unpack(key string, object []byte) []byte {
	all := bytes.NewBuffer(slices.Clone(object))
	frames, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	defer frames.Close()
	for at := range object {
		// Each reader fails where its frame or block ends, or at once if none starts here.
		if bytes.HasPrefix(object[at:], zstdMagic) && frames.Reset(bytes.NewReader(object[at:])) == nil {
			_, _ = io.Copy(all, frames)
		}
		if path.Ext(key) == ".avro" {
			_, _ = io.Copy(all, flate.NewReader(bytes.NewReader(object[at:])))
		}
	}
	for _, text := range base64Run.FindAll(object, -1) {
		decoded, _ := base64.StdEncoding.DecodeString(strings.Trim(string(text), `"`))
		all.Write(decoded)
	}
	return all.Bytes()
}
