package kafka

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/topics"
)

type atFormat struct {
	*fake
	format  table.Format
	refusal error
}

func (a atFormat) Status() *member.Status { return &member.Status{View: member.View{Format: a.format}} }
func (a atFormat) Ready() error           { return a.refusal }

func (a atFormat) open() *conn {
	s := newServer(a.fake)
	s.Writes = a
	return s.open(script{})
}

func TestEventsNeedTheirProducerAndTheirNodeOnOneSideOfTheUpgrade(t *testing.T) {
	const before, after = table.FormatProducerSources - 1, table.FormatProducerSources
	for formats, want := range map[[2]table.Format]error{
		{before, before}: nil, {before, after}: errBeforeUpgrade, {after, before}: errBehindUpgrade, {after, after}: nil,
	} {
		giver, taker := atFormat{fake: new(fake), format: formats[0]}.open(), atFormat{fake: new(fake), format: formats[1]}.open()
		response, err := giver.initProducerID(new(kmsg.InitProducerIDRequest))
		id := response.(*kmsg.InitProducerIDResponse).ProducerID
		if err != nil || !taker.owner.has(id) {
			t.Fatalf("at formats %v, the id %d is not its token's: %v", formats, id, err)
		}
		p := parsing{conn: taker, batch: &kmsg.RecordBatch{ProducerID: id}}
		if _, err := p.eventStream(&topics.Route{Debezium: true}); !errors.Is(err, want) {
			t.Errorf("at formats %v, the events get %v", formats, err)
		}
	}
}

func TestANodeThatDoesNotKnowTheFormatGivesNoID(t *testing.T) {
	c := atFormat{fake: new(fake), refusal: table.ErrUnavailable}.open()
	if response, err := c.initProducerID(new(kmsg.InitProducerIDRequest)); err == nil || response.(*kmsg.InitProducerIDResponse).ProducerID != -1 {
		t.Errorf("it answers %+v and %v", response, err)
	}
}
