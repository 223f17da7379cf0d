package neighbours

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// get returns the text of a request with the neighbour's token.
func (s *street) get(path string) string {
	return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\n\r\n", path, s.neighbour.Token)
}

// besideDeaf sends text on so many connections to the first node, and reads nothing.
func (s *street) besideDeaf(conns int, text string) {
	s.beside("sent", func() {
		s.loops(conns, func(int) {
			if conn := s.dial(s.address(0)); conn != nil {
				_ = conn.(*net.TCPConn).SetReadBuffer(4096)
				_, _ = io.WriteString(conn, text)
				s.note("sent")
				<-s.ctx.Done()
			}
		})
		s.measure("while the neighbour connects", *length)
		s.reads()
	})
}

// wideTables makes tables t0, t1 and so on, whose descriptions are as long as can be.
func (s *street) wideTables(n int) {
	wide := strings.ReplaceAll(columns(1000), `"name":"c`, `"name":"`+strings.Repeat("c", 50))
	s.prepare(n, 4, func(i int) cluster.Answer {
		return s.neighbour.Call(http.MethodPut, fmt.Sprint("/v1/tables/t", i), wide)
	})
}

func TestListsThatAreNeverRead(t *testing.T) {
	s := start(t, up.Config{})
	s.wideTables(80)
	s.besideDeaf(400, s.get("/v1/tables"))
}

func TestIcebergLoadsThatAreNeverRead(t *testing.T) {
	s := start(t, up.Config{})
	s.wideTables(1)
	s.besideDeaf(12_000, strings.Repeat(s.get("/iceberg/v1/namespaces/default/tables/t0"), 40))
}

func TestDescriptionsOfAWideTable(t *testing.T) {
	s := start(t, up.Config{})
	s.wideTables(1)
	s.besideDeaf(15_000, strings.Repeat(s.get("/v1/tables/t0"), 40))
}

func TestAStrangerAsksForMetricsOverAndOver(t *testing.T) {
	start(t, up.Config{}).besideDeaf(3000, strings.Repeat("GET /metrics HTTP/1.1\r\nHost: a\r\nAccept-Encoding: gzip\r\n\r\n", 1000))
}

func TestAStrangerSendsManySmallRequestsAtOnce(t *testing.T) {
	start(t, up.Config{}).besideDeaf(2000, strings.Repeat("GET /x HTTP/1.0\nConnection:keep-alive\n\n", 5000))
}

func TestLongHeadersOnRequestsThatWait(t *testing.T) {
	s := start(t, up.Config{})
	s.halves("scanned", 10)
	s.besideDeaf(15_000, strings.Replace(s.get(rowsOf("scanned")), "Host", "A: "+strings.Repeat("a", 60_000)+"\r\nHost", 1))
}

func TestAFloodOfOneTableWithLargeWritesToManyOthers(t *testing.T) {
	const tables = 200
	s := start(t, up.Config{})
	s.prepare(tables, 4, func(i int) cluster.Answer {
		return s.neighbour.Call(http.MethodPut, fmt.Sprint("/v1/tables/t", i), columns(2))
	})
	body, small := noise(200_000), noise(3000)
	s.beside("200", func() {
		s.loops(1500, func(int) { s.send(http.MethodPost, rowsOf("t0"), body) })
		s.loops(600, func(n int) { s.send(http.MethodPost, rowsOf(fmt.Sprint("t", n%tables)), body) })
		s.loops(2000, func(n int) { s.send(http.MethodPost, rowsOf(fmt.Sprint("t", n%tables)), small) })
	})
}

func TestAFloodOfOneTableWithManyTokens(t *testing.T) {
	s := start(t, up.Config{})
	s.create("flooded", 2)
	var tokens []*cluster.Caller
	for i := range 100 {
		tokens = append(tokens, s.newToken(fmt.Sprint("n", i), "append"))
	}
	body := noise(4000)
	s.beside("200", func() {
		s.loops(4000, func(n int) { s.note(tokens[n%len(tokens)].Call(http.MethodPost, rowsOf("flooded"), body).Status) })
	})
}

func TestWritesToTablesThatDoNotExist(t *testing.T) {
	s := start(t, up.Config{})
	s.beside("404", func() { s.loops(4000, func(n int) { s.send(http.MethodPost, rowsOf(fmt.Sprint("t", n)), row) }) })
}

func TestBodiesInChunksOfOneByte(t *testing.T) {
	s := start(t, up.Config{})
	s.create("slow", 2)
	text := fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nTransfer-Encoding: chunked\r\n\r\n%s", rowsOf("slow"), s.neighbour.Token, strings.Repeat("1\r\n \r\n", 1e6))
	s.besideDeaf(300, text)
}

func TestReadersThatSipFromOneTableAndFromManyOthers(t *testing.T) {
	const tables = 12
	s := start(t, up.Config{})
	body := noise(12e6)
	for i := range tables {
		s.create(fmt.Sprint("t", i), 2)
	}
	s.prepare(tables, 1, func(i int) cluster.Answer { return s.neighbour.Call(http.MethodPost, rowsOf(fmt.Sprint("t", i)), body) })
	sip := func(table int) {
		if conn := s.dial(s.address(0)); conn != nil {
			defer conn.Close()
			_, _ = io.WriteString(conn, strings.Replace(s.get(rowsOf(fmt.Sprint("t", table))), "Host", "Connection: close\r\nHost", 1))
			for err := error(nil); err == nil; time.Sleep(250 * time.Millisecond) {
				s.note("sipped")
				_, err = io.CopyN(io.Discard, conn, 512<<10)
			}
		}
	}
	s.beside("sipped", func() {
		s.loops(200, func(int) { sip(0) })
		s.loops(60, func(n int) { sip(n % tables) })
		s.reads()
		s.measure("while the neighbour connects", *length)
	})
}

func TestFollowersThatEachHaveAFilterOfTheirOwn(t *testing.T) {
	s := start(t, up.Config{})
	s.beside("200", func() {
		s.loops(6000, func(n int) {
			s.send(http.MethodGet, rowsOf(fmt.Sprint("depot", n%depots))+fmt.Sprint("?follow=true&where=c0.gt.", n), "")
			time.Sleep(time.Second)
		})
		s.reads()
	})
}

func TestKafkaMetadataForTopicsThatDoNotExist(t *testing.T) {
	s := start(t, up.Config{})
	s.beside("sent", func() {
		s.producers(1000, func(p *producer.Conn) {
			for {
				request := kmsg.NewPtrMetadataRequest()
				for range 200 {
					request.Topics = append(request.Topics, kmsg.MetadataRequestTopic{Topic: new("t" + strings.ToLower(rand.Text()))})
				}
				s.note("sent")
				var size int32
				if p.Send(request) != nil || binary.Read(p.Conn, binary.BigEndian, &size) != nil {
					return
				}
				_, _ = io.CopyN(io.Discard, p.Conn, int64(size))
				s.note("answered")
			}
		})
		s.reads()
	})
}

func TestKafkaRequestsThatNeverEnd(t *testing.T) {
	s := start(t, up.Config{})
	part := string(binary.BigEndian.AppendUint32(nil, 16<<10)) + strings.Repeat("a", 16<<10-1)
	s.beside("sent", func() {
		s.producers(15_000, func(p *producer.Conn) {
			_, _ = io.WriteString(p.Conn, part)
			s.note("sent")
			_, _ = io.Copy(io.Discard, p.Conn)
		})
	})
}
