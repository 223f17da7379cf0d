package objects

import (
	"bytes"
	"encoding/xml"
	"io"
)

// The parser takes a hundred times its bytes for each tag that is still open, and for each attribute of the
// current one. S3's documents are three levels deep, and their longest text is a key with every byte escaped.
const (
	maxXMLDepth = 8
	maxXMLToken = 16 << 10
)

// unmarshalXML is xml.Unmarshal within those bounds.
func unmarshalXML(text []byte, v any) error {
	in := &io.LimitedReader{R: bytes.NewReader(text)}
	return xml.NewTokenDecoder(&boundedXML{in: in, decoder: xml.NewDecoder(in)}).Decode(v)
}

type boundedXML struct {
	in      *io.LimitedReader
	decoder *xml.Decoder // reads from in
	depth   int
}

func (b *boundedXML) Token() (xml.Token, error) {
	b.in.N = maxXMLToken
	token, err := b.decoder.RawToken()
	switch token.(type) {
	case xml.StartElement:
		b.depth++
	case xml.EndElement:
		b.depth--
	}
	if b.depth > maxXMLDepth || b.in.N == 0 {
		return nil, errMalformedXML
	}
	return token, err
}
