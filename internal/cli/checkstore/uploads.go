package checkstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

func (t *trial) multipart(ctx context.Context) (string, error) {
	const size = 11 << 20 // three parts
	key, body := t.key("large"), random(size)
	if err := t.s.Upload(ctx, key, bytes.NewReader(body)); err != nil {
		return "", err
	}
	return "an object of three parts came back whole", t.expect(ctx, key, body)
}

// unfinishedUploads leaves one, as a node that dies would, and looks for it as nodes do.
func (t *trial) unfinishedUploads(ctx context.Context) (string, error) {
	const remedy = "Have the store end them after a day, as with the lifecycle rule AbortIncompleteMultipartUpload, or erased values can stay in their parts"
	if t.s.IsBundled() {
		return "the bundled store ends them by itself", nil
	}
	var upload struct {
		ID string `xml:"UploadId"`
	}
	key := t.key("unfinished")
	_, answer, err := t.s.Send(ctx, store.Probe{Method: http.MethodPost, Key: key, Query: "uploads="})
	if err == nil {
		err = xml.Unmarshal(answer, &upload)
	}
	if err != nil {
		return "", fmt.Errorf("beginning one: %w", err)
	}
	var listed bool
	listing := t.s.DropLeftovers(ctx, store.Leftovers{Abandoned: func(found string, _ time.Duration) bool {
		listed = listed || found == key
		return false
	}})
	visible := t.expectMissing(ctx, key)
	_, _, aborting := t.s.Send(context.WithoutCancel(ctx), store.Probe{Method: http.MethodDelete, Key: key, Query: url.Values{"uploadId": {upload.ID}}.Encode()})
	switch err := errors.Join(listing, aborting); {
	case visible != nil:
		return "", visible
	case err != nil:
		return "", warnf("%w. %s", err, remedy)
	case !listed:
		return "", warnf("the store does not list them by prefix, so nodes can't abort them. %s", remedy)
	}
	return "they are listed, and can be aborted", nil
}
