package httpapi

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/server/iceberg"
	"github.com/turntable-db/turntable/internal/server/quota"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// refusalPause keeps a client that ignores Retry-After from taking the CPU with its attempts.
const refusalPause = 50 * time.Millisecond

// takeQuota counts a body as it was sent, or refuses it. With no bytes it only asks.
func (h *handler) takeQuota(token string, bytes int) error {
	return refuseFor(h.Quotas.Take(token, bytes))
}

func refuseFor(wait time.Duration) error {
	if wait == 0 {
		return nil
	}
	time.Sleep(refusalPause)
	return quota.Exceeded{Wait: wait}
}

// retryAfter is in whole seconds.
func retryAfter(err error) string {
	exceeded, _ := errors.AsType[quota.Exceeded](err)
	rest, _ := errors.AsType[admission.Rest](err)
	return strconv.Itoa(1 + int(max(exceeded.Wait, rest.For)/time.Second))
}

// pay counts a request against its token's quota, as it was sent, and against a nearly full store, or refuses it.
func (h *handler) pay(token string, sent, stored int) error {
	if err := h.takeQuota(token, sent); err != nil {
		return err
	}
	return h.Quotas.TakeRoom(token, stored)
}

// smallestObject is what an object takes of a disk, however few bytes it has.
const smallestObject = 4 << 10

// payForJSON is pay for every body that is not rows. Such a request may store the names in its path too, and in an object of its own.
func (h *handler) payForJSON(r *http.Request, body []byte) error {
	if belowIcebergTable := strings.HasSuffix(r.Pattern, iceberg.TablePath+"/"); belowIcebergTable { // A reader reports on its scan. See iceberg.Caller.Charge.
		return nil
	}
	sent := len(r.URL.Path) + len(body)
	if err := refuseFor(h.Quotas.TakeAside(bearer(r), sent)); err != nil {
		return err
	}
	return h.Quotas.TakeRoom(bearer(r), max(sent, smallestObject))
}
