package door

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"sync/atomic"
	"time"
)

// A ticket's key changes every day, and opens tickets for as many days as TLS lets a session last.
const (
	keyLife     = 24 * time.Hour
	sessionDays = 7
)

// shareSessions lets a client resume its TLS session at any door that has the same key, which spares both sides the certificate.
//
// That is only for TLS 1.3, where a resumed session still agrees on new keys. A ticket of TLS 1.2 holds the keys
// themselves, so with a key that lasts, whoever learnt it could read old traffic. Those keep to one process.
func shareSessions(config *tls.Config, key []byte) {
	shared := &ticketKeys{root: key}
	sealer := func(state *tls.ConnectionState) *tls.Config {
		if state.Version >= tls.VersionTLS13 {
			return shared.at(time.Now())
		}
		return config
	}
	config.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		return sealer(&state).EncryptTicket(state, session)
	}
	config.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		return sealer(&state).DecryptTicket(ticket, state)
	}
}

// ticketKeys derives each day's key from the root, so nodes rotate them together without a message.
// A wrong clock only costs whole handshakes.
type ticketKeys struct {
	root    []byte
	current atomic.Pointer[daysKeys]
}

type daysKeys struct {
	day    int64
	sealer tls.Config
}

// at returns what seals with today's key. It also opens the last week's tickets, and tomorrow's, from a node whose clock is ahead.
func (k *ticketKeys) at(now time.Time) *tls.Config {
	today := now.Unix() / int64(keyLife/time.Second)
	current := k.current.Load()
	if current == nil || current.day != today {
		var keys [][32]byte
		for age := range int64(sessionDays + 1) {
			keys = append(keys, k.of(today-age))
		}
		current = &daysKeys{day: today}
		current.sealer.SetSessionTicketKeys(append(keys, k.of(today+1)))
		k.current.Store(current)
	}
	return &current.sealer
}

func (k *ticketKeys) of(day int64) [32]byte {
	mac := hmac.New(sha256.New, k.root)
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(day)))
	return [32]byte(mac.Sum(nil))
}
