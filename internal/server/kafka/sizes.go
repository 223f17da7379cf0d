package kafka

import (
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A consumer's Fetch and ListOffsets name all its partitions, and Java's may repeat a topic's name for each. So these two are bounded
// by what they name, which is counted before they are decoded, and not by maxOtherRequest.

const (
	// maxNamed is how many partitions one may name. It is twice what a group has room for.
	maxNamed = 2048 * Partitions
	// maxReadRequest lets each of those come with the longest name that a topic can have.
	maxReadRequest = maxNamed * 300
)

// itemsOf returns what a request must be charged, or errLongRequest. It is not for Produce, or for requests about groups.
func itemsOf(key kmsg.Key, version int16, body []byte) (items int, _ error) {
	if len(body) > maxReadRequest {
		return 0, errLongRequest
	}
	r := kbin.Reader{Src: body}
	if key == kmsg.Fetch || key == kmsg.ListOffsets {
		before, each := layoutOf(key, version)
		r.Span(before)
		topics, partitions := max(int(r.ArrayLen()), 0), 0
		for range min(topics, maxNamed) {
			r.UnsafeString()
			n := max(int(r.ArrayLen()), 0)
			r.Span(n * each)
			partitions += n
		}
		if !r.Ok() {
			return 0, errMalformed
		} else if max(topics, partitions) > maxNamed {
			return 0, errLongRequest
		}
		items = (topics+partitions)/2 + 2*len(body)/itemBytes
	}
	if len(r.Src) > maxOtherRequest {
		return 0, errLongRequest
	}
	return items + len(r.Src)/smallestItem, nil
}

// layoutOf returns how many bytes come before the topics of a Fetch or a ListOffsets, and how many each partition has.
func layoutOf(key kmsg.Key, version int16) (before, each int) {
	since := func(first int16, bytes int) int {
		if version < first {
			return 0
		}
		return bytes
	}
	if key == kmsg.Fetch {
		return 12 + since(3, 4) + since(4, 1) + since(7, 8), 16 + since(5, 8) + since(9, 4)
	}
	return 4 + since(2, 1), 16 - since(1, 4) + since(4, 4)
}
