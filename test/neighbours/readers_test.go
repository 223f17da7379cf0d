package neighbours

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// reads has a depot's owner read its table all the while, which must not be refused either.
func (s *street) reads() {
	reader := s.newToken("reader", "read")
	s.loops(1, func(int) {
		if a := reader.Call(http.MethodGet, rowsOf("depot0")+"?limit=1", ""); a.Status != http.StatusOK {
			s.t.Errorf("another reader got %v", a)
		}
		time.Sleep(200 * time.Millisecond)
	})
}

// halves makes a table whose rows are "a" and "b", in runs of 200.
func (s *street) halves(name string, millions int) {
	s.create(name, 1)
	body := gzipped("c0\n" + strings.Repeat(strings.Repeat("a\n", 200)+strings.Repeat("b\n", 200), 5000))
	s.prepare(millions/2, 3, func(int) cluster.Answer {
		return s.neighbour.Call(http.MethodPost, rowsOf(name), body, "Content-Type", "text/csv", "Content-Encoding", "gzip")
	})
}

func TestPollingTheIcebergEndpointUnderABudget(t *testing.T) {
	const budget, puts = 60, `turntable_store_requests_total{method="PUT"}`
	s := start(t, up.Config{NodeArgs: []string{"--put-budget", fmt.Sprint(budget)}})
	var before float64
	var began time.Time
	s.beside("200", func() {
		before, began = s.sum(puts), time.Now()
		s.loops(2*depots, func(n int) {
			s.send(http.MethodGet, fmt.Sprint("/iceberg/v1/namespaces/default/tables/depot", n%depots), "")
		})
	})
	// An uploader may overdraw by three seconds' worth.
	if made, seconds := s.sum(puts)-before, time.Since(began).Seconds(); made > budget*(seconds+3) {
		t.Errorf("%.0f PUTs a second", made/seconds)
	}
}

func TestHeavyScans(t *testing.T) {
	s := start(t, up.Config{})
	s.halves("scanned", 40)
	s.beside("200", func() {
		s.loops(200, func(int) { s.send(http.MethodGet, rowsOf("scanned"), "") })
		s.reads()
	})
}

func TestManyFollowers(t *testing.T) {
	s := start(t, up.Config{})
	s.beside("200", func() {
		s.loops(3000, func(n int) { s.send(http.MethodGet, rowsOf(fmt.Sprint("depot", n%depots))+"?follow=true", "") })
		s.reads()
	})
}

func TestListingWideTables(t *testing.T) {
	s := start(t, up.Config{})
	s.prepare(50, 4, func(i int) cluster.Answer {
		return s.neighbour.Call(http.MethodPut, fmt.Sprint("/v1/tables/t", i), columns(1000))
	})
	s.beside("200", func() {
		s.loops(600, func(int) { s.send(http.MethodGet, "/v1/tables", "") })
		s.reads()
	})
}

func TestAChangeDoesNotLoseItsStampBehindItsOwnClientsListings(t *testing.T) {
	s := start(t, up.Config{})
	s.prepare(50, 4, func(i int) cluster.Answer {
		return s.neighbour.Call(http.MethodPut, fmt.Sprint("/v1/tables/t", i), columns(1000))
	})
	s.ctx = t.Context()
	t.Cleanup(s.running.Wait)
	s.loops(600, func(int) { s.send(http.MethodGet, "/v1/tables", "") })
	time.Sleep(time.Second)
	for _, name := range nodes {
		s.newToken("through-"+name, "read")
	}
}

func TestManyDeletes(t *testing.T) {
	s := start(t, up.Config{})
	s.halves("searched", 10)
	s.grace = time.Minute // The searches share only CPU that is idle, and all end together.
	s.beside("200", func() {
		s.loops(200, func(n int) { s.send(http.MethodDelete, rowsOf("searched")+fmt.Sprint("?where=c0.eq.a", n), "") })
	})
}

func TestReadsOfOneRowAfterALargeDelete(t *testing.T) {
	s := start(t, up.Config{})
	s.halves("halved", 180)
	s.neighbour.Client.Timeout = 5 * time.Minute
	s.neighbour.Expect(t, http.StatusOK, http.MethodDelete, rowsOf("halved")+"?where=c0.eq.a", "")
	s.beside("200", func() { s.loops(96, func(int) { s.send(http.MethodGet, rowsOf("halved")+"?limit=1", "") }) })
}
