package httpapi

import (
	"strings"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
)

// The Python client sends a producer's large frame as that producer's series "rest-D", where D is a digest of the frame's name.
// Its earlier releases send the same frame as the series "frame-D", with no producer, and know of no other. Only a node sees both.
// So the two share one note of beginners, and the earlier form is refused once the later one has begun.

const laterFrame, earlierFrame = "rest-", "frame-"

// asLaterFrame returns the producer of a series that has the later form, and the series' earlier form.
func (n *naming) asLaterFrame() (producer, earlier string, ok bool) {
	producer, series := table.CutProducerKey(n.key)
	digest, ok := strings.CutPrefix(series, laterFrame)
	return producer, earlierFrame + digest, ok
}

// laterFrameOf returns the name of a series' first write in the later form, if this write has the earlier one and its token may write as that producer.
func (n *naming) laterFrameOf(producer string) (_ table.Name, ok bool) {
	digest, isEarlier := strings.CutPrefix(n.key, earlierFrame)
	name := n.name
	if name.Key = auth.InSpace(producer, laterFrame+digest); !n.bound {
		name.Key = auth.InSpace(n.space, name.Key)
	}
	return name, isEarlier && producer != "" && (!n.bound || n.space == producer)
}
