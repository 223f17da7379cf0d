package main

import (
	"net"
	"time"
)

// window is how many reads of up to 64 KiB may be on their way in one connection. Like TCP's, it bounds that connection's rate.
const window = 32

// delay passes connections on to a server, and adds a round trip to everything, and one more to each new connection.
func delay(listen, server string, roundTrip time.Duration) error {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return err
	}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				time.Sleep(roundTrip)
				upstream, err := net.Dial("tcp", server)
				if err != nil {
					_ = client.Close()
					return
				}
				go pass(client, upstream, roundTrip/2)
				pass(upstream, client, roundTrip/2)
			}()
		}
	}()
	return nil
}

func pass(from, to net.Conn, latency time.Duration) {
	type bytes struct {
		data []byte
		due  time.Time
	}
	line := make(chan bytes, window)
	go func() {
		defer to.Close()
		for b := range line {
			time.Sleep(time.Until(b.due))
			_, _ = to.Write(b.data) // After a failure the other direction ends too.
		}
	}()
	defer close(line)
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		line <- bytes{append([]byte(nil), buffer[:n]...), time.Now().Add(latency)}
	}
}
