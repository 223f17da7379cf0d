package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/bench/producer"
)

func (s site) lead(topic, table string) { s.call("PUT", "/v1/topics/"+topic, `{"table": "`+table+`"}`) }

func (s site) rename(from, to string) { s.call("PATCH", "/v1/tables/"+from, `{"name": "`+to+`"}`) }

func TestATopicThatStaysWithItsTableKeepsItsOffsets(t *testing.T) {
	s := start(t, 1)
	s.produceTo("t", 7)
	topics := []string{"a-topic", "like_a_table", "t"}
	for _, topic := range topics[:2] {
		s.lead(topic, "t")
	}
	s.rename("t", "north.t")
	for _, topic := range topics {
		s.lead(topic, "north.t")
		s.connect(0).expectLog(topic, 0, 0, 7)
	}
	s.call("PUT", "/v1/tables/other", columns)
	s.produceTo("other", 8)
	for _, topic := range topics[:2] {
		s.call("DELETE", "/v1/topics/"+topic, "")
		s.lead(topic, "north.t")
		s.connect(0).expectLog(topic, 0, 0, 7)
		s.call("DELETE", "/v1/topics/"+topic, "")
		s.lead(topic, "other")
		s.connect(0).expectLog(topic, 1, 2_000_000, 8)
	}
}

func TestARepeatIsToldWhatItsFirstTryWasThroughRenamesAndMoves(t *testing.T) {
	s := start(t, 1)
	for _, name := range []string{"u", "v"} {
		s.call("PUT", "/v1/tables/"+name, columns)
		s.produceTo(name, 0)
	}
	var sent []producer.Batch
	var told []int64
	for step, change := range []func(){
		func() { s.lead("a-topic", "t") },
		func() { s.lead("a-topic", "u") },
		func() { s.rename("u", "aside"); s.rename("v", "u"); s.rename("aside", "v") },
		func() { s.lead("a-topic", "t") },
		func() { s.rename("t", "aside"); s.call("PUT", "/v1/tables/t", columns) },
		func() { s.lead("a-topic", "v") },
	} {
		change()
		c := s.connect(0)
		b := batch(c.newID(), 0, 0, step)
		b.Topic = "a-topic"
		sent, told = append(sent, b), append(told, c.send(b).expect(ok).BaseOffset)
		c.expectLog("a-topic", told[step], told[step], int64(step))
		for i := range step {
			if again := s.connect(0).send(sent[i]).expect(ok).BaseOffset; again != told[i] || told[i] >= told[step] {
				t.Errorf("after step %d, batch %d was told %d. The first tries were told %v", step, i, again, told)
			}
		}
	}
}

func TestOnlyRecordsFromAfterAMovePutTheFormerTablesConsumerOutOfRange(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=1s")
	s.produceTo("t", 0)
	s.lead("a-topic", "t")
	s.sendYears("next", "", 1900, 2020)
	s.expire("700000h", "1900", "next")
	s.lead("a-topic", "next")
	check := func(topic string) {
		c := s.connect(0)
		if c.expectLog(topic, 1, 2_000_001, 1); c.offsetAt(topic, 0, earliest) != 0 {
			t.Errorf("%s starts beyond its consumers", topic)
		}
	}
	check("a-topic")
	s.call("DELETE", "/v1/tables/t", "")
	s.rename("next", "t")
	check("t")
	s.sendYears("t", "", 2020)
	s.expire("1h", "2020", "t")
	s.connect(0).expectRefusal("t", 0, 1, kerr.OffsetOutOfRange)
	s.expectStart("t", 2_000_003)
}

func TestAnEvolvingTopicsEndDoesNotFallWhenItsTableIsDropped(t *testing.T) {
	s := start(t, 1)
	s.call("PUT", "/v1/topics/t", `{"table": "t", "evolve": true}`)
	s.produceTo("t", 0)
	s.call("DELETE", "/v1/tables/t", "")
	if end := s.connect(0).offsetAt("t", 0, latest); end != 1 {
		t.Errorf("it ends at %d", end)
	}
}
