package door

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
)

func TestOnlySomeStalledClientsKeepACopyOfTheirAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := New(Config{})
		// answer starts one of two writes. A pipe passes each write on by itself, so a client's first read shows whether they were joined.
		answer := func() net.Conn {
			client, raw := net.Pipe()
			c := d.newConn(t.Context(), raw, 0)
			go func() {
				defer raw.Close()
				err := c.Together(2, func() error {
					io.WriteString(c, "a")
					_, err := io.WriteString(c, "b")
					return err
				})
				if err != nil {
					t.Error(err)
				}
			}()
			synctest.Wait()
			return client
		}
		wasJoined := func(client net.Conn) bool {
			first := make([]byte, 2)
			n, _ := client.Read(first)
			if rest, _ := io.ReadAll(client); string(first[:n])+string(rest) != "ab" {
				t.Errorf("a client got %q and %q", first[:n], rest)
			}
			return n == 2
		}
		var stalled []net.Conn
		for range 2 * maxGathering {
			stalled = append(stalled, answer())
		}
		for i, client := range stalled {
			if joined := wasJoined(client); joined != (i < maxGathering) {
				t.Fatalf("the writes to stalled client %d were joined: %t", i, joined)
			}
		}
		if !wasJoined(answer()) {
			t.Error("the clients that have read their answers still hold their places")
		}
	})
}
