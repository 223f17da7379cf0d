package kafka

import (
	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A client names all its topics or partitions in one request, and has no way to split one that is refused: it sends the same for ever.
// So such requests are bounded by what they name, which is counted before they are decoded, and not by maxOtherRequest.

const (
	// maxNamed is how many partitions one may name. It is twice what a group has room for.
	maxNamed = 2048 * Partitions
	// maxReadRequest lets each of those come with the longest name that a topic can have.
	maxReadRequest = maxNamed * 300
	// maxElements bounds those of all the lists in a request that has a shape.
	maxElements = 4 * maxTopics
)

// shapes says how the requests that list topics begin, at every version that is offered.
// A digit is so many bytes, s is a string, and brackets enclose the element of a list.
var shapes = map[kmsg.Key]string{
	kmsg.Metadata: "[s]", kmsg.CreateTopics: "[s42[4[4]][ss]]", kmsg.DeleteTopics: "[s]", kmsg.CreatePartitions: "[s4[[4]]]", kmsg.DeleteRecords: "[s[48]]",
	kmsg.DescribeConfigs: "[1s[s]]", kmsg.AlterConfigs: "[1s[ss]]", kmsg.IncrementalAlterConfigs: "[1s[s1s]]",
}

// countElements reads what has a shape, and returns how many elements its lists have.
func countElements(r *kbin.Reader, shape string) (elements int) {
	for i := 0; i < len(shape); i++ {
		switch shape[i] {
		case 's':
			r.Span(max(int(r.Int16()), 0))
		case '[':
			first := i + 1
			for depth := 1; depth > 0; {
				if i++; shape[i] == '[' {
					depth++
				} else if shape[i] == ']' {
					depth--
				}
			}
			for n := r.ArrayLen(); n > 0 && r.Ok(); n-- {
				elements += 1 + countElements(r, shape[first:i])
			}
		default:
			r.Span(int(shape[i] - '0'))
		}
	}
	return elements
}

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
	} else if shape, has := shapes[key]; has {
		topics, elements := (&kbin.Reader{Src: body}).ArrayLen(), countElements(&r, shape)
		if !r.Ok() {
			return 0, errMalformed
		} else if topics > maxTopics || elements > maxElements {
			return 0, errLongRequest
		}
		items = elements/2 + 2*len(body)/itemBytes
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
