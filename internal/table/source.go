package table

import "encoding/binary"

// FormatProducerSources makes a table's change events one ordered stream, in which a Source names a producer.
const FormatProducerSources = FormatContracts

// Source is a value of the column ChangeSource. It names the Kafka producer that has sent a change event:
//
//	1 byte   producerMark
//	8 bytes  the epoch in which the producer got its id
//	4        the serial number in that id
//
// One producer's events count in the order of their landing. An event loses to one from a producer that started later,
// because that one sends again whatever its predecessor had left unacknowledged. See journal/r7-debezium-is-one-ordered-stream.md.
//
// Rows of earlier formats have other sources, which source_logged.go describes.
type Source string

const (
	// producerMark makes these sources sort after those of earlier formats.
	producerMark = 0xff
	serialAt     = 1 + 8

	// ProducerSerials is where serial numbers wrap around. Far fewer than half of them are given out in one epoch.
	ProducerSerials = 1 << 27

	// RecentVersions is how far back a key's removal is looked for, once it has been settled.
	RecentVersions = 20_000
)

// ProducerSource returns that of a producer's events.
func ProducerSource(issued Epoch, serial uint32) Source {
	return Source(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{producerMark}, uint64(issued)), serial))
}

func (s Source) namesProducer() bool { return len(s) == serialAt+4 && s[0] == producerMark }

func (s Source) serial() uint32 { return binary.BigEndian.Uint32([]byte(s[serialAt:])) }

// IsOrdered reports whether s can precede or follow another.
func (s Source) IsOrdered() bool { return s.namesProducer() || s.hasPosition() }

// Precedes reports whether an event loses to another of its key, even if it lands after that one.
func (s Source) Precedes(later Source) bool {
	switch {
	case !later.namesProducer():
		return s.precedesInLog(later)
	case !s.namesProducer():
		return s.place() != ""
	case s[:serialAt] != later[:serialAt]:
		return s < later
	}
	return s != later && (later.serial()-s.serial())%ProducerSerials < ProducerSerials/2
}

// Earliest is for an ordered Source. It sorts no later than any that s precedes.
func (s Source) Earliest() Source {
	switch {
	case !s.namesProducer():
		return s.earliestInLog()
	case s.serial() >= ProducerSerials/2: // A later number may have wrapped around.
		return s[:serialAt]
	}
	return s + "\x00"
}
