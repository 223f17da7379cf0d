package mesh

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

func setOptions(network, address string, raw syscall.RawConn) error {
	_ = socket.ResendSoon(network, address, raw)
	return raw.Control(func(fd uintptr) {
		// Without the option a heal is only noticed later, so a failure to set it is no error.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedLimit.Milliseconds()))
		// What waits must wait in the link's queue, where it can be overtaken, and not in the kernel's.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, turnBytes)
	})
}
