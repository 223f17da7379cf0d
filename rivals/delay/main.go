// Command delay is a TCP proxy for the comparison with rivals. It adds a round trip, as
// --catalog-latency does for Turntable, and prints a dot for each conflict in the server's replies.
package main

import (
	"bytes"
	"flag"
	"log"
	"net"
	"os"
	"time"
)

func main() {
	listen := flag.String("listen", "", "HOST:PORT to listen on")
	server := flag.String("server", "", "HOST:PORT to pass connections on to")
	roundTrip := flag.Duration("round-trip", 0, "the delay to add")
	conflict := flag.String("conflict", "", "the bytes by which the server reports a conflict")
	flag.Parse()

	listener, err := net.Listen("tcp", *listen)
	if err != nil {
		log.Fatal(err)
	}
	for {
		client, err := listener.Accept()
		if err != nil {
			log.Fatal(err)
		}
		go func() {
			upstream, err := net.Dial("tcp", *server)
			if err != nil {
				log.Print(err)
				_ = client.Close()
				return
			}
			// Each sleep overshoots by up to a millisecond, so there is only one a round trip.
			go pass(client, upstream, 0, nil)
			pass(upstream, client, *roundTrip, []byte(*conflict))
		}()
	}
}

// pass copies one way. It reads on while earlier bytes wait, so the delay costs no bandwidth.
func pass(from, to net.Conn, delay time.Duration, conflict []byte) {
	type chunk struct {
		due   time.Time
		bytes []byte
	}
	waiting := make(chan chunk, 256)
	defer close(waiting)
	go func() {
		for c := range waiting {
			time.Sleep(time.Until(c.due))
			_, _ = to.Write(c.bytes) // The other direction's read fails too, and closes from.
		}
		_ = to.Close()
	}()
	buffer := make([]byte, 64<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		waiting <- chunk{time.Now().Add(delay), bytes.Clone(buffer[:n])}
		if len(conflict) > 0 && bytes.Contains(buffer[:n], conflict) {
			_, _ = os.Stdout.WriteString(".")
		}
	}
}
