package client

import "crypto/tls"

// NewSessionCache returns a ClientSessionCache for the TLS settings of Config.HTTPClient. With it, a session that began
// at one node is resumed at any other, if the first one's certificate names both. Use one for each cluster.
func NewSessionCache() tls.ClientSessionCache { return sessions{tls.NewLRUClientSessionCache(0)} }

// sessions offers a node that has given no session the last one from any node.
type sessions struct{ byNode tls.ClientSessionCache }

const anyNode = ""

func (s sessions) Get(node string) (*tls.ClientSessionState, bool) {
	if session, ok := s.byNode.Get(node); ok && session != nil {
		return session, true
	}
	return s.byNode.Get(anyNode)
}

func (s sessions) Put(node string, session *tls.ClientSessionState) {
	s.byNode.Put(node, session)
	s.byNode.Put(anyNode, session)
}
