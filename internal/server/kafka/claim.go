package kafka

import (
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

// kept.go makes it rare that a partition moves, but can't rule it out: its node may have been paused, or have refused writes.
// A batch without an id that then reaches the former leader late would land behind newer ones.
//
// So before a node begins to keep a partition, it claims it: it notes that it keeps it, and then asks the peers. If one of
// them keeps it too, or does not say, the batch is refused, as a broker refuses what it does not lead. Of two nodes
// that claim at once, at least one sees the other.

var errKeptElsewhere = errors.New("another node may have this producer's batches for the partition")

// claim is for a batch without an id, whose partition this node has just begun to keep.
func (c *conn) claim(key streamKey) error {
	err := c.Writes.Ready()
	if err == nil && !c.unanswered.Load() && c.hasRival(key) { // With acks=0, what is refused would be lost unseen.
		err = errKeptElsewhere
	}
	if err != nil {
		c.ordering.Lock()
		defer c.ordering.Unlock()
		c.stopKeeping(key, c.streams[key])
	}
	return err
}

func (c *conn) hasRival(key streamKey) bool {
	kept := c.ask(c.rivals, c.client, keptWait, keepers{})
	sum, bit := keptAs(key.topic, key.partition)
	return slices.ContainsFunc(c.rivals(), func(m member.Member) bool {
		answer := kept[m.Address]
		return answer == nil || answer.Partitions[sum]>>bit&1 != 0
	})
}

// rivals returns the members that a producer takes for other brokers than this one. Those that refuse writes count too.
func (s *Server) rivals() []member.Member {
	all := s.Members()
	own := slices.IndexFunc(all, func(m member.Member) bool { return m.Address == s.Address })
	if own < 0 {
		return nil // This node will refuse the batch anyway.
	}
	return slices.DeleteFunc(slices.Clone(all), func(m member.Member) bool { return m.Kafka == "" || m.Kafka == all[own].Kafka })
}

// lands counts a client's batches without an id whose writes are under way.
func (k *keeping) lands(client clientKey, more int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.landing[client] += more; k.landing[client] == 0 {
		delete(k.landing, client)
	}
}

// handsOver reports whether this node has given up its partitions, while batches that it took before may still land.
// It then leaves questions about that client unanswered, so that the new leader waits.
func (s *Server) handsOver(client clientKey) bool {
	s.keeping.mu.Lock()
	landing := s.keeping.landing[client] > 0
	s.keeping.mu.Unlock()
	return landing && s.Writes.Ready() != nil
}
