package httpapi

import (
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// formatProducerSeries is the format from which every node takes a write that names both a producer and a series.
const formatProducerSeries = table.FormatChecked

// scopeProducerSeries returns the name that a write of a series would have under a token that is bound to its producer.
// So any token that may write as the producer can finish a job that another has begun.
func (h *handler) scopeProducerSeries(token string, given givenName) (table.Name, error) {
	producer, err := h.scope(token, givenName{key: given.key, producer: given.producer, sequence: given.sequence})
	if err != nil {
		return table.Name{}, err
	}
	name, err := givenName{series: given.series, sequence: given.sequence}.parse()
	if err != nil {
		return table.Name{}, err
	}
	name.Key = auth.Identity{Producer: producer.Key}.Series(name.Key)
	return name, nil
}
