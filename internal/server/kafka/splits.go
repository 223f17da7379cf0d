package kafka

import (
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/kafka/order"
)

// Java's producer fills a batch by its guess of the compressed size, so a backlog that compresses well makes batches that hold more than
// a node may take at once. After MESSAGE_TOO_LARGE it splits such a batch into ones of batch.size before compression, and sends those.
//
// But if the whole batch fits batch.size, that makes the same batch again, and the producer would go on for ever.
// So a connection asks only once for each batch, and fails it when it comes again.

// maxSplits is how many batches a connection remembers. A producer has five of a partition in flight, and repeats the oldest first.
const maxSplits = 1024

// splits has the checksums of the last batches that a connection has asked to be split. Only the answering goroutine uses it.
type splits []uint32

// ask reports whether the producer should be told to split a batch that has failed with err.
func (s *splits) ask(b *batch, err error) bool {
	isOversized := errors.Is(err, order.ErrTooLarge) || rows.IsOverLimit(err)
	mayHelp := b.divisible && isOversized || errors.Is(err, errOverTopics) // Kafka has this code for a topic's own limit.
	if !mayHelp || slices.Contains(*s, b.checksum) {
		return false
	}
	*s = append((*s)[max(len(*s)+1-maxSplits, 0):], b.checksum)
	return true
}
