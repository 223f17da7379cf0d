package framed

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/turntable-db/turntable/internal/table"
)

// A record names its message by positions: one in the file, and one in each message on the way to a nested one.
// Serializers do not agree on those. Java's counts the messages that the text declares, and Python's also the entry that each map<K, V> implies.
// So after a map, a position can mean several messages. The record is then read only if its fields fit just one of them.

// maxMeanings bounds how many messages a record is tried against.
const maxMeanings = 16

var (
	errNoMessage    = table.Invalidf("the record names no message of its schema")
	errWhichMessage = table.Invalidf("the record may be one of several nested messages, since serializers differ on whether the maps before them count: " +
		"declare its message at the top level")
)

// choice is a message that a record can be, or the file.
type choice struct {
	message *messageType
	record  *recordType
	inner   map[int64][]*choice // what each position can mean
}

// choices returns the inner ones of a file or a message.
func (known messageTypes) choices(messages protoreflect.MessageDescriptors, implied impliedEntries) map[int64][]*choice {
	inner, entries := map[int64][]*choice{}, int64(0)
	for i := range int64(messages.Len()) {
		m := messages.Get(int(i))
		if implied[m.FullName()] {
			entries++
		}
		if m.IsMapEntry() {
			continue
		}
		c := &choice{known.of(m), known.of(m).record(), known.choices(m.Messages(), implied)}
		// A registry prints fields before nested messages, so any number of those maps may have come first in the producer's own text.
		for position := i; position >= i-entries && len(inner[position]) <= maxMeanings; position-- {
			inner[position] = append(inner[position], c)
		}
	}
	return inner
}

// meanings reads a record's positions: their count, and then each. None means the first message. The result is not to be changed.
func (file *choice) meanings(body []byte) (all []*choice, rest []byte, _ error) {
	count, size := binary.Varint(body)
	if size <= 0 || count < 0 || len(file.inner) == 0 {
		return nil, nil, errNoMessage
	}
	all, body = file.inner[0], body[size:]
	for level := range count {
		position, size := binary.Varint(body)
		var next []*choice
		if level == 0 {
			next, all = file.inner[position], nil
		}
		for _, outer := range all {
			next = append(next, outer.inner[position]...)
		}
		if size <= 0 || len(next) == 0 {
			return nil, nil, errNoMessage
		} else if len(next) > maxMeanings {
			return nil, nil, errWhichMessage
		}
		all, body = next, body[size:]
	}
	return all, body, nil
}

func (file *choice) open(body []byte) (*recordType, []byte, error) {
	all, body, err := file.meanings(body)
	if err != nil {
		return nil, nil, err
	} else if len(all) == 1 {
		return all[0].record, body, nil
	}
	fitting := slices.DeleteFunc(slices.Clone(all), func(c *choice) bool {
		_, err := new(tape).split(c.message, []piece{{content: body}})
		return err != nil
	})
	if len(fitting) != 1 || withFingerprint(all, fitting[0].record.fingerprint()) != fitting[0].record {
		return nil, nil, errWhichMessage
	}
	return fitting[0].record, body, nil
}

// reopen finds the message that open has chosen by the fingerprint with which a row's binding begins.
func (file *choice) reopen(stored []byte) (*recordType, []byte, error) {
	all, binding, err := file.meanings(stored)
	if err != nil {
		return nil, nil, err
	}
	fingerprint, _ := binary.Uvarint(binding)
	return withFingerprint(all, fingerprint), binding, nil
}

// withFingerprint returns the first that has it, or else the first of all.
func withFingerprint(all []*choice, fingerprint uint64) *recordType {
	return all[max(slices.IndexFunc(all, func(c *choice) bool { return c.record.fingerprint() == fingerprint }), 0)].record
}
