package client

import (
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
)

// envelopeType is the media type of an answer that marks its own end, so that no proxy can make a part look whole.
// It has pieces, each after its length in four bytes, and then a length of zero.
const envelopeType = "application/vnd.turntable.envelope"

// askForEnvelope is heeded by the routes that stream.
func askForEnvelope(r *http.Request) {
	if r.Method == http.MethodGet {
		r.Header.Add("Accept", envelopeType)
	}
}

// openEnvelope replaces an envelope by its content.
func openEnvelope(response *http.Response) {
	if strings.HasPrefix(response.Header.Get("Content-Type"), envelopeType) { // A proxy may have added a charset.
		response.Body = &envelope{ReadCloser: response.Body}
	}
}

type envelope struct {
	io.ReadCloser
	length [4]byte
	left   int64 // of the current piece
	err    error // what every further Read returns
}

func (e *envelope) Read(p []byte) (n int, _ error) {
	if e.left == 0 && e.err == nil {
		e.err = e.nextPiece()
	}
	if e.err != nil {
		return 0, e.err
	}
	n, err := e.ReadCloser.Read(p[:min(int64(len(p)), e.left)])
	e.left -= int64(n)
	e.err = unexpected(err)
	return n, e.err
}

func (e *envelope) nextPiece() error {
	if _, err := io.ReadFull(e.ReadCloser, e.length[:]); err != nil {
		return unexpected(err)
	}
	if e.left = int64(binary.BigEndian.Uint32(e.length[:])); e.left > 0 {
		return nil
	}
	_, _ = e.ReadCloser.Read(e.length[:]) // A connection is used again only once its body has been read to the end.
	return io.EOF
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
