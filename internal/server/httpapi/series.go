package httpapi

import (
	"net/http"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// scopedInSeriesFor returns the name that a write of a series would have under a token that is bound to its producer.
// So any token that may write as the producer can finish a job that another has begun.
func (g givenName) scopedInSeriesFor(holder *auth.Identity) (table.Name, error) {
	producer, err := givenName{key: g.key, producer: g.producer, sequence: g.sequence}.scopedFor(holder)
	if err != nil {
		return table.Name{}, err
	}
	name, err := givenName{series: g.series, sequence: g.sequence}.parse()
	if err != nil {
		return table.Name{}, err
	}
	name.Key = auth.Identity{Producer: producer.Key}.Series(name.Key)
	return name, nil
}

// unscoped returns a name that tells the writes of one token apart, without a look at that token.
func (g givenName) unscoped() (table.Name, error) {
	if g.producer == nil || g.series == nil {
		return g.parse()
	}
	name, err := givenName{key: g.key, series: g.series, sequence: g.sequence}.parse()
	name.Key += "\n" + g.producer[0] // No other name has a line end.
	return name, err
}

const besideHeader = "Turntable-Beside"

// partitionBeside returns what keeps a request's write in order with a producer's for Kafka's consumers, or 0.
// A write of a series needs that, since its name lacks the producer.
func (h *handler) partitionBeside(r *http.Request) (table.Partition, error) {
	producer := r.Header[besideHeader]
	if producer == nil {
		return 0, nil
	} else if err := checkPrintable(besideHeader, producer[0]); err != nil {
		return 0, err
	}
	return table.PartitionBeside(producer[0]), nil
}
