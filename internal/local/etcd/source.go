package etcd

import "net/netip"

// sourceHost returns the address from which this member dials its peers, or "" to leave that to the kernel.
// Members on one machine would otherwise all dial from 127.0.0.1, and no firewall could cut one off.
func (m *Member) sourceHost() (own string) {
	for i, member := range m.cfg.Members {
		address, err := netip.ParseAddrPort(member)
		if err != nil || !address.Addr().Is4() || !address.Addr().IsLoopback() {
			return ""
		}
		if i == m.self {
			own = address.Addr().String()
		}
	}
	return own
}
