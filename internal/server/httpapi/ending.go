package httpapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
)

// ending is how the reader of a stream tells its end from a break (journal/r7-reads-through-proxies.md).
//
// The end of a connection can't tell it: nginx takes even a reset for an orderly close under TLS.
type ending uint8

const (
	// lastChunk is HTTP/1.1's own ending.
	lastChunk ending = iota
	// envelope puts the ending into the body, where no proxy can forge or lose it.
	envelope
	// knownLength is for HTTP/1.0, which has no chunks. The stream is gathered, and sent with its length.
	knownLength
)

// envelopeType is the media type of an answer that is sent as pieces. Each piece follows its length, in four bytes with the highest first.
// A length of zero ends the answer. A client asks for that by naming this type in Accept, beside the type of the content.
const envelopeType = "application/vnd.turntable.envelope"

// maxGathered bounds a stream that is sent with its length.
const maxGathered = 4 << 20

var (
	errNoChunks = errors.New("this request came in HTTP/1.0, in which an answer that broke off would look whole")

	errTooLongToGather = fmt.Errorf("%w, and its answer has more than the %d MiB that a node sends with their length", errNoChunks, maxGathered>>20)
	errCannotFollow    = fmt.Errorf("%w, and a follower's answer has no length", errNoChunks)
)

const noChunksAdvice = "have your proxy use HTTP/1.1 (in nginx: proxy_http_version 1.1), or read with the command or the clients of the nodes' release, which need no such setting"

func endingFor(r *http.Request) ending {
	switch {
	case r.Method == http.MethodHead:
		return lastChunk // It has no body to end.
	case strings.Contains(strings.Join(r.Header["Accept"], ","), envelopeType):
		return envelope
	case r.ProtoAtLeast(1, 1):
		return lastChunk
	}
	return knownLength
}

// announce begins a piece of an envelope.
func (s *stream) announce(length int) error {
	_, err := s.w.Write(binary.BigEndian.AppendUint32(s.length[:0], uint32(length))) //nolint:gosec // at most streamBuffer
	return err
}

func (s *stream) gather(p []byte) (int, error) {
	if len(s.gathered)+len(p) > maxGathered {
		return 0, errTooLongToGather
	}
	s.gathered = append(s.gathered, p...)
	if c := connOf(s.r); c != nil {
		c.Hold(c.headerBytes + cap(s.gathered))
	}
	return len(p), nil
}

// seal tells the reader that the stream is whole.
func (s *stream) seal() (err error) {
	switch s.ending {
	case lastChunk: // The response adds it.
		s.start()
	case envelope:
		s.start()
		err = s.announce(0)
	case knownLength:
		s.w.Header().Set("Content-Length", strconv.Itoa(len(s.gathered)))
		s.start()
		_, err = s.put(s.gathered)
	}
	return err
}
