package admission

import (
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// sizeQueues is where paced writes wait, each with those of about its size. In one queue, a write of 100 bytes would wait for
// every megabyte before it. A Kafka connection starts its batches one after another, so it would wait that long for each.
//
// Every queue may fill the allowance. pace counts their sum, and lowers the allowance if that slows other clients.
type sizeQueues [4]*limit.Limit

func newSizeQueues() *sizeQueues {
	var l sizeQueues
	for i := range l {
		l[i] = limit.New(tuning.Grown[int64](leastAllowance), 0, errPaced)
	}
	return &l
}

// of returns the queue for writes of up to 16 KiB, 64 KiB or 256 KiB, or that for larger ones.
func (l *sizeQueues) of(bytes int64) *limit.Limit {
	i := 0
	for most := int64(SmallBody); bytes > most && i < len(l)-1; most *= 4 {
		i++
	}
	return l[i]
}

func (l *sizeQueues) allow(bytes int64) {
	for _, queue := range l {
		queue.SetSize(bytes, 0)
	}
}

// Held returns what all queues hold.
func (l *sizeQueues) Held() (bytes int64) {
	for _, queue := range l {
		bytes += queue.Held()
	}
	return bytes
}
