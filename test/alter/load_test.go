package alter_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/test/cluster"
)

var plainColumns = []client.Column{{Name: "id", Type: "string"}}

// rowsInWrite are all alike. No write is ever sent again.
const rowsInWrite = 2

func keyOf(write int32) string { return fmt.Sprint("w", write) }

// reign is when the name "hot" led to one table.
type reign struct {
	table client.Table
	history.Life
}

// The name "hot" passes from table to table, and columns of "steady" come and go, while writers
// use both and nodes are paused and killed. Every table is then read, and held against the answers.
func TestDropsAndRenamesUnderLoadAndFaults(t *testing.T) {
	s := start(t, "TURNTABLE_EPOCH_LENGTH=1s")
	ctx := t.Context()
	must(s.client.CreateTable(ctx, "steady", plainColumns))
	running, stop := context.WithCancel(ctx)
	defer stop()
	var all sync.WaitGroup
	var mu sync.Mutex
	record := history.Record{Start: time.Now(), Nodes: s.Info().NodeURLs(), Tables: []string{"hot", "steady"}}
	statuses := map[string]int{}
	for i := range 24 {
		all.Go(func() {
			for node := s.nodes[i%len(s.nodes)]; running.Err() == nil; time.Sleep(rand.N(10 * time.Millisecond)) {
				mu.Lock()
				a := history.Attempt{Write: int32(len(record.Writes)), Node: int16(i % len(s.nodes))}
				record.Writes = append(record.Writes, history.Write{Rows: rowsInWrite, Table: int32(i % 2)})
				mu.Unlock()
				id, table := keyOf(a.Write), record.Tables[i%2]
				a.Sent = time.Since(record.Start)
				answer := node.Call("POST", "/v1/tables/"+table+"/rows", strings.Repeat(`{"id":"`+id+`"}`+"\n", rowsInWrite), "Idempotency-Key", id)
				a.Answered = time.Since(record.Start)
				if !settle(&a, answer) || answer.Status == 404 && table != "hot" {
					t.Errorf("%s to %s got %v, which no writer may see", id, table, answer)
				}
				mu.Lock()
				record.Attempts = append(record.Attempts, a)
				statuses[fmt.Sprint(table, " ", answer.Status)]++
				mu.Unlock()
			}
		})
	}
	var reigns []reign
	all.Go(func() { reigns = s.passTheName(running, record.Start) })
	all.Go(func() { s.churnColumns(running) })

	for _, node := range []string{"node-1", "node-2", "node-3"} {
		time.Sleep(2 * time.Second)
		s.Pause(node)
		time.Sleep(4 * time.Second)
		s.Resume(node)
		s.AwaitReady(patience, node)
	}
	s.Kill("node-1")
	time.Sleep(2 * time.Second)
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")
	time.Sleep(2 * time.Second)
	stop()
	all.Wait()

	for i, dropped := range must(s.client.DroppedTables(ctx)) {
		must(s.client.UndropTable(ctx, dropped, fmt.Sprint("back", i)))
	}
	var findings history.Findings
	checker, lives := history.NewChecker(&record, keyOf, &findings), make([]history.Life, len(reigns))
	must(s.client.Table(ctx, "steady")) // If it were gone, nothing below would check its writes.
	for _, table := range must(s.client.Tables(ctx)) {
		table = must(s.client.Table(ctx, table.Name))
		chain, read := s.readBack(table.Name)
		if i := slices.IndexFunc(reigns, func(r reign) bool { return idOf(r.table) == idOf(table) }); i >= 0 {
			lives[i] = reigns[i].Life
			lives[i].Chain, lives[i].ReadBack = chain, []history.Read{read}
		} else {
			checker.Check(1, 0, chain, []history.Read{read})
		}
	}
	checker.CheckLives(0, lives)
	for _, v := range findings.List() {
		t.Error(v)
	}
	if t.Logf("%d tables had the name; answers: %v", len(reigns), statuses); len(reigns) < 5 || statuses["hot 200"] < 100 || statuses["hot 404"] == 0 {
		t.Error("that proves too little")
	}
	must(s.command("", "verify"))
}

func idOf(t client.Table) string {
	id, _, _ := strings.Cut(t.Generation, ".")
	return id
}

// settle fills in how an attempt ended, and reports whether the API allows that answer.
func settle(a *history.Attempt, answer cluster.Answer) bool {
	a.Status = int16(answer.Status)
	var receipt client.Receipt
	switch {
	case answer.Status == 200:
		err := json.Unmarshal([]byte(answer.Body), &receipt)
		a.Outcome, a.Version = history.Landed, receipt.Version
		return err == nil && !receipt.Duplicate
	case answer.Status == 0 || answer.Status == 504:
		return true
	}
	a.Outcome = history.Refused
	return answer.Status == 404 || answer.Status == 429 || answer.Status == 503
}

// readBack returns a table's history, and a read of all its rows.
func (s *site) readBack(name string) (chain []history.Version, read history.Read) {
	for v, err := range s.client.History(s.t.Context(), name, 0) {
		var line history.Version
		must(0, json.Unmarshal(must(json.Marshal(must(v, err))), &line))
		chain = append(chain, line)
	}
	read.Version, read.Pinned = uint64(len(chain)), true
	seen := map[int32]int32{}
	for line, err := range s.client.Rows(s.t.Context(), name, client.Query{}) {
		var write int32
		must(fmt.Sscanf(string(must(line, err)), `{"id":"w%d"`, &write))
		read.Rows.Add(write, seen[write])
		seen[write]++
	}
	return chain, read
}

// done allows for an earlier attempt of the client's having done the work.
func (s *site) done(err error) {
	if code := client.Code(err); err != nil && code != "table_not_found" && code != "table_altered" {
		s.t.Error(err)
	}
}

func (s *site) passTheName(running context.Context, start time.Time) (reigns []reign) {
	ctx := s.t.Context()
	for running.Err() == nil {
		r := reign{Life: history.Life{From: time.Since(start)}}
		must(s.client.CreateTable(ctx, "hot", plainColumns))
		r.Created, r.table = time.Since(start), must(s.client.Table(ctx, "hot"))
		time.Sleep(rand.N(300 * time.Millisecond))
		if r.Leaving = time.Since(start); len(reigns)%2 == 0 {
			s.done(s.client.DropTable(ctx, r.table))
		} else {
			_, err := s.client.RenameTable(ctx, r.table, fmt.Sprint("old", len(reigns)))
			s.done(err)
		}
		r.Until = time.Since(start)
		reigns = append(reigns, r)
		time.Sleep(rand.N(20 * time.Millisecond))
	}
	return reigns
}

func (s *site) churnColumns(running context.Context) {
	ctx := s.t.Context()
	for running.Err() == nil {
		_, err := s.client.WidenColumn(ctx, must(s.client.AddColumn(ctx, "steady", "n", "int")), "n", "long")
		s.done(err)
		time.Sleep(100 * time.Millisecond)
		_, err = s.client.RenameColumn(ctx, must(s.client.Table(ctx, "steady")), "n", "m")
		s.done(err)
		s.done(s.client.DropColumn(ctx, must(s.client.Table(ctx, "steady")), "m"))
	}
}
