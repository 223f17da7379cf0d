package kafka

import (
	"cmp"
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/read/consume"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/kafka/order"
	"github.com/turntable-db/turntable/internal/server/kafka/registry"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// Errors that arise in the Kafka protocol itself.
var (
	errDamaged     = errors.New("the batch does not match its checksum")
	errOldFormat   = errors.New("only record batches of format 2 are taken, which came with Kafka 0.11")
	errNoPartition = errors.New("the topic has no such partition")
	errAcks        = errors.New("acks must be 0, 1 or all")
	errForeignID   = errors.New("the producer id was not given to this token")
)

// codes is searched in order. Any other error is a node's failure to reach the catalog or the store.
//
// Two of Kafka's codes are avoided. After OUT_OF_ORDER_SEQUENCE_NUMBER or UNKNOWN_PRODUCER_ID,
// producers send the same records under new numbers, which could land them twice.
// Only splits.go gives MESSAGE_TOO_LARGE, after which Java's producer splits the batch, and could do so for ever.
var codes = []struct {
	err  error
	code *kerr.Error
}{
	// Producers retry these.
	{table.ErrOutcomeUnknown, kerr.RequestTimedOut},
	{table.ErrBusy, kerr.NotEnoughReplicas},
	{registry.ErrUnavailable, kerr.NotEnoughReplicas},
	{order.ErrSendAgain, kerr.KafkaStorageError},
	{table.ErrNotFound, kerr.UnknownTopicOrPartition},
	{errNoPartition, kerr.UnknownTopicOrPartition},
	{errDamaged, kerr.CorruptMessage},
	{auth.ErrExpired, kerr.NotLeaderForPartition}, // The connection ends too, and the next one has a new JWT.

	// This covers table.ErrOutsideWhere. After TOPIC_AUTHORIZATION_FAILED, librdkafka would fail the topic's good records too.
	{table.ErrInvalid, kerr.InvalidRecord},
	{table.ErrNameReused, kerr.InvalidRecord},
	{table.ErrSuperseded, kerr.InvalidRecord},
	{order.ErrTooLarge, kerr.RecordListTooLarge},
	{errOldFormat, kerr.UnsupportedForMessageFormat},
	{errAcks, kerr.InvalidRequiredAcks},
	{auth.ErrForbidden, kerr.TopicAuthorizationFailed},
	{auth.ErrUnauthenticated, kerr.TopicAuthorizationFailed},
	{errForeignID, kerr.InvalidProducerIDMapping},
	{consume.ErrMixed, kerr.PolicyViolation},
}

// noteRefusal leaves out the answers that only keep a stream in order, and those of a batch that may land.
func (c *conn) noteRefusal(topic string, err error) {
	if !errors.Is(err, order.ErrSendAgain) && !errors.Is(err, errLeftGap) && !errors.Is(err, table.ErrOutcomeUnknown) {
		c.noteRefusalAs(topic, codeOf(err), err)
	}
}

func (c *conn) noteRefusalAs(topic string, code *kerr.Error, err error) {
	route, _ := c.Topics.Route(topic)
	c.Refusals.Refused(limit.Client{Token: c.token(), Table: cmp.Or(route.Table, topic)}, code.Message, err)
}

// codeOf is the only place where an error becomes a code, but see splits.go and admin.go.
func codeOf(err error) *kerr.Error {
	for _, c := range codes {
		if errors.Is(err, c.err) {
			return c.code
		}
	}
	return kerr.NotLeaderForPartition // The producer asks who leads, and retries there.
}
