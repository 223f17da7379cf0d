package door

import (
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

// backlogOf returns how many connections the kernel will queue for l.
func backlogOf(t *testing.T, l net.Listener) (backlog uint32) {
	raw, _ := l.(syscall.Conn).SyscallConn()
	raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			t.Fatal(err)
		}
		backlog = info.Sacked
	})
	return backlog
}

func TestOnlyManyAddressesThatGiveUpShortenTheKernelsQueue(t *testing.T) {
	await := func(what string, done func() bool) {
		for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				t.Fatal("waited in vain for ", what)
			}
		}
	}
	for _, addresses := range []int{1, 2 * crowdAddresses} {
		l, err := socket.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		d, usual := New(Config{TLS: certified()}), backlogOf(t, l)
		d.handshakes = newHandshakes(1)
		leave, _ := d.handshakes.TakeFor(t.Context(), limit.Client{}, 1)
		var ended atomic.Int64
		go func() {
			for c, err := d.Accept(t.Context(), l); err == nil; c, err = d.Accept(t.Context(), l) {
				go func() { c.Handshake(""); c.Close(); ended.Add(1) }()
			}
		}()
		var clients []net.Conn
		for i := range 2 * crowdAddresses {
			from := &net.TCPAddr{IP: net.IPv4(127, 1, byte(i%addresses>>8), byte(i%addresses))}
			conn, err := (&net.Dialer{LocalAddr: from}).Dial("tcp", l.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			conn.Write([]byte{22}) // as a hello begins
			clients = append(clients, conn)
		}
		await("the handshakes to be late", func() bool { return d.handshakes.late.Tables() > addresses*3/4 })
		if d.crowd.lasts() {
			t.Error("patient clients count as a crowd")
		}
		for _, conn := range clients {
			conn.Close()
		}
		leave()
		await("the connections to end", func() bool { return ended.Load() == int64(len(clients)) })
		if seen := d.crowd.seen.Load() != nil; seen != (addresses > 1) {
			t.Fatalf("with %d addresses, a crowd was seen: %v", addresses, seen)
		} else if seen {
			await("a short queue", func() bool {
				d.crowd.renew()
				d.holdBack(l, d.inletOf(l, nil, 0))
				return backlogOf(t, l) == leastBacklog
			})
			await("the usual queue", func() bool { return backlogOf(t, l) == usual })
		}
	}
}
