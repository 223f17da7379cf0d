package objects

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"

	"github.com/turntable-db/turntable/internal/store"
)

// crowded is a store with little memory for its clients, and a node's client of it.
type crowded struct {
	t       *testing.T
	address string
	node    *store.S3
}

func newCrowded(t *testing.T) *crowded {
	s, err := Open(Config{Dir: t.TempDir(), Keys: Keys{"node", "secret"}})
	listener, noPort := net.Listen("tcp", "127.0.0.1:0")
	if err = errors.Join(err, noPort); err != nil {
		t.Fatal(err)
	}
	s.clientsBytes = 8 << 20
	served := make(chan error)
	go func() { served <- s.Serve(t.Context(), listener) }()
	t.Cleanup(func() { _, _ = <-served, s.Close() })
	c := &crowded{t: t, address: listener.Addr().String()}
	if c.node, err = store.Open(t.Context(), store.Config{URL: "http://" + c.address, AccessKey: "node", SecretKey: "secret"}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.node.Close)
	return c
}

func (c *crowded) keys(holder string) aws.Credentials {
	keys, err := c.node.Vendor("").Keys(c.t.Context(), store.Access{Write: []string{holder + "/"}, Holder: holder})
	if err != nil {
		c.t.Fatal(err)
	}
	return keys
}

func (c *crowded) send(text string) net.Conn {
	conn, err := net.Dial("tcp", c.address)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	_, _ = io.WriteString(conn, text) // It may have been closed already.
	return conn
}

// begin sends the head of a signed PUT, and returns once the store wants the body or has refused.
func (c *crowded) begin(keys aws.Credentials, key string, size int) (conn net.Conn, status func() int, wanted bool) {
	r, _ := http.NewRequestWithContext(c.t.Context(), http.MethodPut, "http://"+c.address+"/turntable/"+key, nil)
	r.Header.Set(payloadHashHeader, unsignedPayload)
	_ = newSigner().SignHTTP(c.t.Context(), keys, r, unsignedPayload, "s3", store.DefaultRegion, time.Now())
	var head strings.Builder
	_ = r.Header.Write(&head)
	conn = c.send(fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n%s\r\n", r.URL.Path, c.address, size, head.String()))
	answers := bufio.NewReader(conn)
	status = func() int {
		answer, err := http.ReadResponse(answers, r)
		if err != nil {
			return 0
		}
		defer answer.Body.Close()
		return answer.StatusCode
	}
	return conn, status, status() == http.StatusContinue
}

func (c *crowded) expectOthersServed() {
	c.t.Helper()
	conn, status, _ := c.begin(c.keys("modest"), "modest/f", 1)
	_, _ = conn.Write([]byte{0})
	if got, err := status(), c.node.Put(c.t.Context(), "pack", nil); got != http.StatusOK || err != nil {
		c.t.Errorf("other keys got %d, and a node %v", got, err)
	}
}

func TestStrangersGiveWayWhenTheirHeadersFillTheMemory(t *testing.T) {
	c := newCrowded(t)
	const strangers, fit = 20, 4
	closed := make(chan error, strangers)
	for range strangers {
		conn := c.send("POST / HTTP/1.1\r\nHost: x\r\nAuthorization: Credential=a/b/c/sts/d\r\nContent-Length: 9\r\n" + strings.Repeat("a:\n", 12_000) + "\r\n")
		go func() { _, err := conn.Read(make([]byte, 1)); closed <- err }()
	}
	for range strangers - fit {
		if timeout, ok := errors.AsType[net.Error](<-closed); ok && timeout.Timeout() {
			t.Fatal("the store keeps them all")
		}
	}
	c.expectOthersServed()
}

func TestOneHoldersUnfinishedRequestsAreBoundedAndRefuseNoOneElse(t *testing.T) {
	c := newCrowded(t)
	const uploads, fit = 20, 8
	keys, ended := c.keys("greedy"), make(chan int, uploads)
	for range uploads {
		if _, status, wanted := c.begin(keys, "greedy/f", 1<<20); wanted {
			go func() { ended <- status() }()
		} else {
			ended <- 0
		}
	}
	for range uploads - fit {
		select {
		case <-ended:
		case <-time.After(30 * time.Second):
			t.Fatal("the store keeps them all")
		}
	}
	c.expectOthersServed()
}

func TestAChunkTakesMemoryAsItsBytesCome(t *testing.T) {
	chunks := &chunkReader{in: bufio.NewReader(strings.NewReader("4000000\r\n" + strings.Repeat("x", 100_000)))}
	if _, err := io.ReadAll(chunks); !errors.Is(err, errIncomplete) || cap(chunks.buffer) > 200_000 {
		t.Errorf("%v, with a buffer of %d bytes", err, cap(chunks.buffer))
	}
}

func TestRevokedKeysStopWorkingEvenInTheMiddleOfAnUpload(t *testing.T) {
	c := newCrowded(t)
	keys := c.keys("thief")
	conn, status, _ := c.begin(keys, "thief/f", 1)

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	otherNode := c.node.Vendor("")
	go otherNode.Run(ctx)
	otherNode.Revoke("thief")
	for deadline := time.Now().Add(30 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		probe, _, wanted := c.begin(keys, "thief/g", 1)
		if probe.Close(); !wanted {
			break
		} else if time.Now().After(deadline) {
			t.Fatal("the keys still work")
		}
	}
	if _, _ = conn.Write([]byte{0}); status() != http.StatusForbidden {
		t.Error("an upload that had begun was finished")
	}
	if _, err := c.node.Vendor("").Keys(t.Context(), store.Access{Holder: "thief"}); err == nil {
		t.Error("a node that is behind got new keys")
	}
	c.expectOthersServed()
}
