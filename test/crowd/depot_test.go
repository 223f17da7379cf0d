package crowd

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

// depot sends its writes one at a time, in the order in which they became due, until each is acknowledged.
// It waits as long as a refusal says. After a timeout it goes to the next node at once.
type depot struct {
	crowd        *crowd
	number, node int
	token        string
	config       *tls.Config
	due          chan time.Time
	cutOff       atomic.Bool // its next write needs a new connection

	conn   net.Conn
	reader *bufio.Reader
}

func trusting() *tls.Config { return &tls.Config{InsecureSkipVerify: true, ServerName: "nodes"} }

func newDepot(c *crowd, number int, token string) *depot {
	d := &depot{crowd: c, number: number, node: number, token: token, config: trusting(), due: make(chan time.Time, 256), reader: bufio.NewReaderSize(nil, 1024)}
	if *resume {
		d.config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	}
	go d.run()
	return d
}

func (d *depot) owe(due time.Time) {
	d.crowd.owed.Add(1)
	d.due <- due
}

func (d *depot) run() {
	defer d.hangUp()
	for c := d.crowd; ; {
		select {
		case <-c.t.Context().Done():
			return
		case due := <-d.due:
			for request := d.request(); !d.try(request); {
				if c.t.Context().Err() != nil {
					return
				}
			}
			c.mu.Lock()
			c.waits = append(c.waits, wait{d.number, due, time.Since(due)})
			c.mu.Unlock()
			c.acknowledged.Add(1)
			c.owed.Add(-1)
		}
	}
}

// request makes a write of new rows. Half of all go to the first table.
func (d *depot) request() []byte {
	body := make([]byte, 0, 128*rowsPerWrite)
	for range rowsPerWrite {
		body = strconv.AppendUint(append(body, `{"parcel":"`...), rand.Uint64(), 36)
		body = strconv.AppendInt(append(body, `","gate":"gate `...), rand.Int64N(50), 10)
		body = strconv.AppendInt(append(body, `","grams":`...), rand.Int64N(30_000), 10)
		body = append(body, `,"note":"scanned on arrival at the depot"}`+"\n"...)
	}
	return fmt.Appendf(nil, "POST /v1/tables/t%d/rows HTTP/1.1\r\nHost: nodes\r\nAuthorization: Bearer %s\r\nIdempotency-Key: %x\r\nContent-Length: %d\r\n\r\n%s",
		rand.N(2)*rand.N(tables), d.token, rand.Uint64(), len(body), body)
}

// try reports whether the write was acknowledged.
func (d *depot) try(request []byte) bool {
	answer := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(answer)
	switch err := d.exchange(request, answer); {
	case errors.Is(err, os.ErrDeadlineExceeded):
		d.crowd.timeouts.Add(1)
		d.hangUp()
	case err != nil:
		d.hangUp()
		time.Sleep(100 * time.Millisecond)
	case answer.StatusCode() == http.StatusOK:
		return true
	default:
		d.crowd.refused.Add(1)
		seconds, _ := strconv.Atoi(string(answer.Header.Peek("Retry-After")))
		time.Sleep(time.Duration(seconds) * time.Second)
	}
	return false
}

func (d *depot) exchange(request []byte, answer *fasthttp.Response) error {
	leave := func() {}
	if d.cutOff.Swap(false) {
		greeting <- struct{}{}
		leave = sync.OnceFunc(func() { <-greeting })
		defer leave()
		d.hangUp()
	}
	deadline := time.Now().Add(*patience)
	if d.conn == nil {
		if err := d.connect(deadline, leave); err != nil {
			return err
		}
	}
	_ = d.conn.SetDeadline(deadline)
	if _, err := d.conn.Write(request); err != nil {
		return err
	}
	if _, err := d.reader.Peek(1); err != nil {
		return err
	}
	return answer.Read(d.reader)
}

// greeting bounds how many depots that were cut off work out a hello at once. Real ones have their own machines,
// and here thousands would get ahead of the other depots' writes in this process.
var greeting = make(chan struct{}, 2)

// greeted gives the place in greeting back as soon as the hello is ready.
type greeted struct {
	net.Conn
	leave func()
}

func (g greeted) Write(p []byte) (int, error) {
	g.leave()
	return g.Conn.Write(p)
}

func (d *depot) connect(deadline time.Time, leave func()) error {
	urls := d.crowd.admin.URLs
	_, address, _ := strings.Cut(urls[d.node%len(urls)], "://")
	// With one address for all, the kernel would spend the test looking for free ports.
	own := &net.TCPAddr{IP: net.IPv4(127, 1, byte(d.number>>8), byte(d.number))}
	conn, err := (&net.Dialer{Deadline: deadline, LocalAddr: own, Control: portAtConnect}).Dial("tcp", address)
	if err != nil {
		return errors.Join(err, os.ErrDeadlineExceeded)
	}
	if d.conn = (greeted{socket.Quiet(conn), leave}); *secure {
		d.conn = tls.Client(d.conn, d.config)
	}
	d.reader.Reset(d.conn)
	return nil
}

// portAtConnect sets Linux's IP_BIND_ADDRESS_NO_PORT. A port that is chosen by bind is lost to every other program's connections.
func portAtConnect(_, _ string, raw syscall.RawConn) error {
	const bindAddressNoPort = 24
	return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, bindAddressNoPort, 1) })
}

func (d *depot) hangUp() {
	if d.node++; d.conn != nil {
		_ = d.conn.Close()
		d.conn = nil
	}
}
