package load

import (
	"bytes"
	"fmt"

	"golang.org/x/text/transform"
)

const replacement = "\ufffd"

// strictDecoder stops where a decoder would put U+FFFD for bytes that it can't read. x/text has no option for that.
type strictDecoder struct {
	transform.Transformer
	lines int
}

func (d *strictDecoder) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	written, read, err = d.Transformer.Transform(dst, src, atEOF)
	if made := bytes.Count(dst[:written], []byte(replacement)); made > 0 {
		// The text may have that character itself, in UTF-8, UTF-16 or GB 18030.
		for _, own := range []string{replacement, "\xfd\xff", "\xff\xfd", "\x84\x31\xa4\x37"} {
			made -= bytes.Count(src[:read], []byte(own))
		}
		if made > 0 {
			written = bytes.Index(dst, []byte(replacement))
			err = fmt.Errorf("line %d has bytes that are no character in this encoding. Is the file cut short, or in another encoding? "+
				"Name that with --encoding, or save the file as UTF-8", d.lines+bytes.Count(dst[:written], []byte("\n"))+1)
		}
	}
	d.lines += bytes.Count(dst[:written], []byte("\n"))
	return written, read, err
}
