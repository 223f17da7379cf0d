package httpapi

import (
	"errors"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/server/quota"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// refusalPause keeps a client that ignores Retry-After from taking the CPU with its attempts.
const refusalPause = 50 * time.Millisecond

// takeQuota counts a body as it was sent, or refuses it. With no bytes it only asks.
func (h *handler) takeQuota(token string, bytes int) error {
	wait := h.Quotas.Take(token, bytes)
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
