package door

import "crypto/tls"

// shareSessions lets a client resume its TLS session at any door that has the same key, which spares both sides the certificate.
//
// That is only for TLS 1.3, where a resumed session still agrees on new keys. A ticket of TLS 1.2 holds the keys
// themselves, so with a key that lasts, whoever learnt it could read old traffic. Those keep to one process.
func shareSessions(config *tls.Config, key [32]byte) {
	shared := new(tls.Config)
	shared.SetSessionTicketKeys([][32]byte{key})
	sealer := func(state *tls.ConnectionState) *tls.Config {
		if state.Version >= tls.VersionTLS13 {
			return shared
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
