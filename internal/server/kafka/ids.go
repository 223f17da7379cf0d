package kafka

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// Nothing is stored about a producer id. From its top bit down, it holds the epoch in which it was
// given out, a serial number that is unique within that epoch, and a check that ties it to its token.
//
// A producer that asks after another has got its id gets a later one, from any node. Debezium's events are ordered by that.
// So a node keeps no numbers in stock. Instead, the producers that ask at the same time share one call to the catalog.
const (
	epochBits, serialBits, checkBits = 24, 27, 12
	// Each call yields a block of this many serial numbers.
	idsAtOnce = 128
	// oneStreamMark is flipped in the check of an id that is given out from table.FormatProducerSources on. See eventStream.
	oneStreamMark = 1 << (checkBits - 1)
)

type producerIDs struct {
	catalog Catalog

	asked  atomic.Uint64
	blocks limit.Fresh[uint64, idBlock] // Each idsAtOnce requests in a row have one key, and different places in a block.
}

type idBlock struct {
	number uint64
	epoch  table.Epoch
}

// issue returns an id without its check.
func (p *producerIDs) issue(ctx context.Context) (int64, error) {
	request := p.asked.Add(1) - 1
	block, err := p.blocks.Get(ctx, request/idsAtOnce, func() (b idBlock, err error) {
		shared, cancel := context.WithTimeout(context.WithoutCancel(ctx), catalogWait)
		defer cancel()
		b.number, b.epoch, err = p.catalog.NextSerial(shared)
		return b, err
	})
	serial := (block.number*idsAtOnce + request%idsAtOnce + 1) % table.ProducerSerials
	return int64(uint64(block.epoch)%(1<<epochBits)<<serialBits|serial) << checkBits, err
}

// sourceOf returns that of a producer's change events.
func sourceOf(id int64, now table.Epoch) table.Source {
	return table.ProducerSource(issuedIn(id, now), uint32(id>>checkBits%table.ProducerSerials))
}

// issuedIn returns the epoch of an id. Another node may be a little ahead of this one.
func issuedIn(id int64, now table.Epoch) table.Epoch {
	latest := now + table.NameEpochs
	age := (latest - table.Epoch(id>>(serialBits+checkBits))) % (1 << epochBits)
	return latest - min(age, latest)
}

// epochOfID is issuedIn, but returns 0 for an id from an epoch that the catalog has not reached. That comes from the lost end
// of a cluster whose mirror has been promoted, so its producer's last batches may never come.
func (c *conn) epochOfID(ctx context.Context, id int64, now table.Epoch, of table.ID) (table.Epoch, error) {
	issued := issuedIn(id, now)
	if issued <= now {
		return issued, nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	present, err := c.Catalog.ReadID(ctx, of, catalog.NoTail) // This node may merely be behind.
	if err != nil {
		return issued, fmt.Errorf("%w: %v", table.ErrUnavailable, err) //nolint:errorlint // whatever it was, it is no fault of the batch
	} else if issued > present.Epoch {
		return 0, nil
	}
	return issued, nil
}

// owner stands for a token. It tells nothing about the token to those who see it in a history.
type owner [sha256.Size]byte

func (c *conn) ownerFor(token string) (_ owner, err error) {
	var secret []byte
	if c.Secret != nil {
		ctx, cancel := context.WithTimeout(c.ctx, catalogWait)
		defer cancel()
		if secret, err = c.Secret(ctx); err != nil {
			return owner{}, err
		}
	}
	return ownerOf(secret, token), nil
}

func ownerOf(secret []byte, token string) owner {
	mac := hmac.New(sha256.New, secret)
	mac.Write([]byte(token))
	return owner(mac.Sum(nil))
}

// sign sets an id's check.
func (o owner) sign(id int64) int64 {
	id &^= 1<<checkBits - 1
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(o[:], uint64(id)))
	return id | int64(binary.BigEndian.Uint16(sum[:]))%(1<<checkBits)
}

// has reports whether an id is the owner's, with or without oneStreamMark.
func (o owner) has(id int64) bool { return (o.sign(id)^id)&^oneStreamMark == 0 }

// stream names a producer's stream to one partition. The check is short enough to guess, so it is
// the owner in this name that keeps one token from using up another's numbers.
//
// The topic counts as the producer spells it. Each topic is numbered from 0, and several can lead
// into one table: its names before and after a rename, and its name with and without "default.".
func (o owner) stream(id int64, topic string, partition int32) string {
	sum := sha256.Sum256(append(o[:], topic...))
	return fmt.Sprintf("kafka-%d-%d-%x", id, partition, sum[:5])
}

// initProducerID always gives a new id, as a broker does for a producer without transactions.
// A node that has none hangs up after its answer, or the producer would go on asking it.
func (c *conn) initProducerID(q *kmsg.InitProducerIDRequest) (kmsg.Response, error) {
	response := q.ResponseKind().(*kmsg.InitProducerIDResponse)
	response.ProducerID, response.ProducerEpoch = -1, -1
	if q.TransactionalID != nil {
		response.ErrorCode = kerr.TransactionalIDAuthorizationFailed.Code
		return response, nil
	}
	ctx, cancel := context.WithTimeout(c.ctx, catalogWait)
	defer cancel()
	id, err := c.ids.issue(ctx)
	refusal, mark := c.Writes.Ready(), int64(0)
	if c.Writes.Status().View.Format.Allows(table.FormatProducerSources) {
		mark = oneStreamMark
	} else if err == nil {
		err = refusal // The node may not know the format yet.
	}
	if err != nil {
		response.ErrorCode = kerr.CoordinatorLoadInProgress.Code
	} else {
		response.ProducerID, response.ProducerEpoch = c.owner.sign(id)^mark, 0
	}
	return response, err
}
