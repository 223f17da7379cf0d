package checkstore

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

// This file checks single objects.

const (
	// samples of packBytes give the latencies. A pack at the standard load is about so large.
	samples, packBytes = 50, 64 << 10
	// rounds is how often a check looks for an answer that is out of date.
	rounds = 10
)

func random(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.Read(body) // which never fails
	return body
}

func (t *trial) firstWrite(ctx context.Context) (_ string, err error) {
	put := store.Probe{Method: http.MethodPut, Key: t.key("first"), Body: random(1)}
	t.answer, _, err = t.s.Send(ctx, put)
	switch status := store.StatusOf(err); {
	case err == nil:
		return "to " + t.s.Location() + " at " + t.s.Endpoint(), nil
	case status == http.StatusForbidden:
		return "", fmt.Errorf("%w (keys come from the AWS configuration, or for the bundled store from --secret-file or --dir)", err)
	}
	return "", err
}

// expect fails unless an object has these bytes.
func (t *trial) expect(ctx context.Context, key string, want []byte) error {
	got, err := t.s.Get(ctx, key, 0, -1)
	if err == nil && !bytes.Equal(got, want) {
		return fmt.Errorf("%s does not have the bytes that were last put there", key)
	}
	return err
}

func (t *trial) putAndExpect(ctx context.Context, key string, body []byte) error {
	if err := t.s.Put(ctx, key, body); err != nil {
		return err
	}
	return t.expect(ctx, key, body)
}

// expectMissing asks with a GET and with a HEAD.
func (t *trial) expectMissing(ctx context.Context, key string) error {
	for _, length := range []int64{-1, 0} {
		if _, err := t.s.Get(ctx, key, 0, length); err == nil {
			return fmt.Errorf("%s can be read, although it should not be there", key)
		} else if !errors.Is(err, store.ErrNotFound) {
			return fmt.Errorf("a missing object must get 404 NoSuchKey, which on Amazon S3 needs s3:ListBucket: %w", err)
		}
	}
	return nil
}

func (t *trial) readAfterWrite(ctx context.Context) (string, error) {
	for i := range samples {
		key, body := t.key("read/", i), random(packBytes)
		if i < rounds { // A cache may remember that it was missing.
			_ = t.expectMissing(ctx, key)
		}
		for _, step := range []struct {
			method string
			do     func() error
		}{
			{http.MethodPut, func() error { return t.s.Put(ctx, key, body) }},
			{http.MethodGet, func() error { return t.expect(ctx, key, body) }},
			{http.MethodHead, func() error { _, err := t.s.Get(ctx, key, 0, 0); return err }},
		} {
			began := time.Now()
			if err := step.do(); err != nil {
				return "", err
			}
			t.latencies[step.method] = append(t.latencies[step.method], time.Since(began))
		}
	}
	return fmt.Sprint(samples, " new objects could each be read at once"), nil
}

func (t *trial) missingObjects(ctx context.Context) (string, error) {
	return "they get 404 NoSuchKey", t.expectMissing(ctx, t.scratch+"missing")
}

func (t *trial) overwrites(ctx context.Context) (string, error) {
	for range rounds {
		if err := t.putAndExpect(ctx, t.key("overwritten"), random(100)); err != nil {
			return "", err
		}
	}
	return "a read gets the newest bytes", nil
}

func (t *trial) ranges(ctx context.Context) (string, error) {
	const size = 1 << 20
	key, body := t.key("ranges"), random(size)
	if err := errors.Join(t.s.Put(ctx, key, body), t.s.Put(ctx, t.key("empty"), nil)); err != nil {
		return "", err
	}
	for _, r := range [][2]int64{{0, 1}, {1, 4096}, {70_001, 500_000}, {size - 8, 8}} {
		if got, err := t.s.Get(ctx, key, r[0], r[1]); err != nil {
			return "", err
		} else if !bytes.Equal(got, body[r[0]:r[0]+r[1]]) {
			return "", fmt.Errorf("the range of %d bytes from %d has other bytes", r[1], r[0])
		}
	}
	for key, want := range map[string][]byte{key: body, t.key("empty"): nil} {
		if got, err := t.s.GetAtMost(ctx, key, 2*size); err != nil {
			return "", err
		} else if !bytes.Equal(got, want) {
			return "", fmt.Errorf("a range that goes beyond the end of %s has other bytes", key)
		}
	}
	return "they have the right bytes", nil
}

// takes reports whether the store takes a PUT. A refusal with any other status than 4xx is an error.
func (t *trial) takes(ctx context.Context, put store.Probe) (bool, error) {
	put.Method = http.MethodPut
	_, _, err := t.s.Send(ctx, put)
	if store.StatusOf(err)/100 == 4 {
		return false, nil
	}
	return err == nil, err
}

func (t *trial) checksums(ctx context.Context) (string, error) {
	sent, came := random(100), random(100)
	// The second PUT gives the store one more way to notice.
	for _, try := range []struct {
		put     store.Probe
		refused error
	}{
		{store.Probe{}, nil},
		{store.Probe{Signed: sent}, warnf("the store takes a wrong checksum. It does check the signature, which covers the body too")},
	} {
		try.put.Key, try.put.Body, try.put.Checksummed = t.key("damaged"), came, sent
		if taken, err := t.takes(ctx, try.put); err != nil {
			return "", err
		} else if !taken {
			return "a damaged body is refused", try.refused
		}
	}
	return "", errors.New("the store checks no checksum and no signed hash, so a body that is damaged on the way would be acknowledged")
}

func (t *trial) conditions(ctx context.Context) (string, error) {
	bare, err := t.tryConditions(ctx, t.key("conditional"))
	if err != nil {
		return "", fmt.Errorf("%w. Without conditions, a published table's version hint can go back, and the store can't hold a mirror", err)
	} else if bare {
		return "", warnf("If-Match refuses an ETag in quotes with 412, as on Ceph. Nodes then send it again without them")
	}
	return "If-None-Match and If-Match are honoured", nil
}

func (t *trial) tryConditions(ctx context.Context, key string) (needsBareTags bool, _ error) {
	var stored []byte
	put := func(condition, tag string, holds bool) error {
		body := random(100)
		switch taken, err := t.takes(ctx, store.Probe{Key: key, Body: body, Header: http.Header{condition: {tag}}}); {
		case err != nil:
			return err
		case taken && !holds:
			return fmt.Errorf("the store ignores %s on a PUT", condition)
		case taken:
			stored = body
		case holds:
			return fmt.Errorf("the store refuses a PUT whose %s holds", condition)
		}
		return nil
	}
	for _, isNew := range []bool{true, false} {
		if err := put("If-None-Match", "*", isNew); err != nil {
			return false, err
		}
	}
	header, _, err := t.s.Send(ctx, store.Probe{Method: http.MethodGet, Key: key})
	if err != nil {
		return false, err
	}
	tag := header.Get("ETag")
	if needsBareTags = put("If-Match", tag, true) != nil; needsBareTags {
		tag = strings.Trim(tag, `"`)
		err = put("If-Match", tag, true)
	}
	if err == nil {
		err = put("If-Match", tag, false) // That tag is now out of date.
	}
	if err == nil {
		err = t.expect(ctx, key, stored)
	}
	return needsBareTags, err
}
