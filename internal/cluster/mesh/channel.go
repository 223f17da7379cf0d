package mesh

import (
	"google.golang.org/protobuf/proto"
)

// Channel says which part of a node a message is for. It is a frame's first byte.
type Channel byte

// The channels. Their numbers are part of the peer protocol.
const (
	Probes Channel = iota + 1
	Commits
	Status
	Uploads
	Cache
	Schemas
	Fitness
	Kafka
	Quotas
	Consumers
	Tails
	Lookups
	channels
)

// Message is a pointer to a generated type.
type Message[M any] interface {
	*M
	proto.Message
}

// Handle gives the messages of one channel to handle, which may keep them. It is called
// concurrently. While it runs, the same peer's other messages wait, except its probes. All
// handlers must be set before Serve.
func Handle[M any, P Message[M]](m *Mesh, c Channel, handle func(from string, message P) error) {
	m.handlers[c] = func(from string, b []byte) error {
		message := P(new(M)) // It gets copies of b's bytes, which will be lent again.
		if err := proto.Unmarshal(b, message); err != nil {
			return err
		}
		return handle(from, message)
	}
}

// deliver skips a channel that it does not know, which a newer release may have added.
func (m *Mesh) deliver(from string, f frame) {
	if Channel(f[0]) >= channels || m.handlers[f[0]] == nil {
		return
	}
	if err := m.handlers[f[0]](from, f[1:]); err != nil {
		m.config.Log.Warn("dropped a message from a peer", "from", from, "channel", f[0], "error", err)
	}
}
