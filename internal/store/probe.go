package store

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// Probe is a request with which check-store sees what a server does, where the other methods would hide it or never ask.
type Probe struct {
	Method, Key, Query string // without a key, it is about the bucket
	Header             http.Header
	Body               []byte
	// Checksummed and Signed, if set, take the place of Body in a PUT's checksum and in the signature, as if it had been damaged on the way.
	Checksummed, Signed []byte
}

// Send returns the header and the body of a successful answer.
func (s *S3) Send(ctx context.Context, p Probe) (header http.Header, body []byte, err error) {
	r := request{method: p.Method, query: p.Query, header: http.Header{}, body: p.Body, patience: listPatience}
	r.check = func(h http.Header, _ []byte) error {
		header = h
		return nil
	}
	if p.Key != "" {
		r.key = s.prefix + p.Key
	}
	if p.Signed != nil {
		r.signedHash = hashOf(p.Signed)
	}
	if p.Checksummed == nil {
		p.Checksummed = p.Body
	}
	if p.Method == http.MethodPut {
		r.header = s.checksumOf(p.Checksummed)
	}
	if maps.Copy(r.header, p.Header); p.Method == http.MethodPut || p.Method == http.MethodPost {
		s.encryption.addTo(r.header)
	}
	body, err = s.do(ctx, r)
	return header, body, err
}

// DeleteVersions removes every version and delete marker in a folder, if the bucket has been seen to keep those.
func (s *S3) DeleteVersions(ctx context.Context, folder string) error {
	if !s.versioning.seen.Load() {
		return nil
	}
	var found []objectID
	for page, err := range s.versionPages(ctx, folder, s.prefix+folder) {
		if err != nil {
			return err
		}
		for _, v := range slices.Concat(page.Version, page.DeleteMarker) {
			if strings.HasPrefix(v.Key, s.prefix+folder) {
				found = append(found, v.objectID)
			}
		}
	}
	for batch := range slices.Chunk(found, deleteBatch) {
		if err := s.deleteObjects(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// StatusOf returns the HTTP status with which the store has refused a request, or 0 if err is no refusal.
func StatusOf(err error) int {
	if refused, ok := errors.AsType[*refusal](err); ok {
		return refused.Status
	}
	return 0
}

// Prefix returns what the bucket's keys have before those that the methods take.
func (s *S3) Prefix() string { return s.prefix }

// IsBundled reports whether an answer has shown the server to be Turntable's own.
func (s *S3) IsBundled() bool { return s.room.Load() != nil }

// IsAmazon reports whether the address is one of Amazon S3's.
func (s *S3) IsAmazon() bool { return s.amazon }
