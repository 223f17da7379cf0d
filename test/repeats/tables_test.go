package repeats

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/turntable-db/turntable/client"
)

var (
	keyed    = []string{"Idempotency-Key", "k"}
	numbered = []string{"Turntable-Producer", "depot", "Turntable-Sequence", "1"}
)

func (s *site) post(name, body string, headers []string) answer {
	return s.bare(http.MethodPost, "/v1/tables/"+name+"/rows", body, headers...)
}

func TestABareRepeatIsFoundInTheTableThatWasRenamed(t *testing.T) {
	s := start(t)
	s.create("t")
	s.post("t", row, keyed)
	remove := func(where, generation string) answer {
		return s.bare(http.MethodDelete, "/v1/tables/t/rows?where="+where, "", "Idempotency-Key", "d", "Turntable-Generation", generation)
	}
	present := func() string { return must(s.admin.Table(t.Context(), "t")).Generation }
	remove("id.eq.1", present())
	s.rotate("t")
	s.rename("t_old", "archive")
	if _, err := s.admin.Write(t.Context(), "t", client.Write{Body: []byte(row), Key: keyed[1]}); client.Code(err) != "key_reused" {
		t.Errorf("with the present generation, the write got %v", err)
	}
	if got := s.post("t", row, keyed); got.Code != "table_altered" || s.rows("t") != 0 {
		t.Errorf("the write's repeat got %+v", got)
	}
	s.post("t", row, nil)
	for generation, code := range map[string]string{"": "generation_required", present(): "key_reused"} {
		if got := remove("id.eq.1", generation); got.Code != code || s.rows("t") != 1 {
			t.Errorf("the delete's repeat with the generation %q got %+v", generation, got)
		}
	}
	if got := remove("id.ge.0", present()); got.Duplicate || s.rows("t") != 0 {
		t.Errorf("another delete under that key got %+v", got)
	}
}

func TestABareWriteIsNeverCalledADuplicateWrongly(t *testing.T) {
	s := start(t)
	for name, c := range map[string]struct {
		before  func(name string)
		headers []string
	}{
		"other_body":     {func(n string) { s.post(n, `{"id":2}`, keyed); s.rotate(n) }, keyed},
		"after_a_rename": {func(n string) { s.rotate(n); s.post(n+"_old", row, keyed) }, keyed},
		"before_a_rename": {func(n string) {
			s.rename(n, n+"_old")
			s.post(n+"_old", row, keyed)
			s.rename(n+"_old", n)
			s.rotate(n)
		}, keyed},
	} {
		s.create(name)
		c.before(name)
		if got := s.post(name, row, c.headers); got.Status != http.StatusOK || got.Duplicate || s.rows(name) != 1 {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestTheSameLoadLandsInEachTableThatTakesTheName(t *testing.T) {
	s := start(t)
	file := filepath.Join(t.TempDir(), "rows.csv")
	must(0, os.WriteFile(file, []byte("id\n1\n"), 0o600))
	s.create("t")
	for _, next := range []func(string){s.replace, s.rotate, func(string) {}} {
		out, err := s.command("load", file, "--table", "t")
		if err != nil || s.rows("t") != 1 {
			t.Errorf("the table has %d rows: %v\n%s", s.rows("t"), err, out)
		}
		next("t")
	}
}

func TestAClientsRetryLandsInOneTable(t *testing.T) {
	s := start(t)
	first := client.Write{Body: []byte(row), Producer: "depot", Sequence: 1}
	for name, c := range map[string]struct {
		write       client.Write
		landed      bool // before the name passed on
		passOn      func(name string)
		wantPresent int64
	}{
		"renamed":           {client.Write{Body: []byte(row)}, true, s.rotate, 0},
		"dropped":           {client.Write{Body: []byte(row)}, true, s.replace, 0},
		"producer_renamed":  {first, true, s.rotate, 0},
		"producer_dropped":  {first, true, s.replace, 0},
		"never_arrived":     {first, false, s.rotate, 1},
		"a_column_has_gone": {first, true, func(n string) { must(0, s.admin.DropColumn(t.Context(), client.Table{Name: n}, "id")) }, 1},
	} {
		s.create(name)
		l := s.link()
		l.loseNext(func(deliver func()) {
			if c.landed {
				deliver()
			}
			c.passOn(name)
		})
		got, err := l.Write(t.Context(), name, c.write)
		if err != nil || got.Rows != 1 || got.Duplicate != c.landed || got.Former != (c.wantPresent == 0) || s.rows(name) != c.wantPresent {
			t.Errorf("%s: got %+v and %v, and the table has %d rows", name, got, err, s.rows(name))
		}
	}
}

// The client has kept the generation of the table before, which knows this write's name and body.
func TestAProducerThatStartsAgainIsNeverToldOfADuplicate(t *testing.T) {
	s := start(t)
	l, first := s.link(), client.Write{Body: []byte(row), Producer: "depot", Sequence: 1}
	s.create("t")
	for _, passOn := range []func(string){s.replace, s.rotate, s.replace} {
		if got, err := l.Write(t.Context(), "t", first); err != nil || got.Duplicate || s.rows("t") != 1 {
			t.Errorf("got %+v and %v", got, err)
		}
		passOn("t")
	}
	l.loseNext(func(deliver func()) { deliver() })
	got, err := l.Write(t.Context(), "t", first)
	if _, unknown := errors.AsType[*client.UnknownOutcomeError](err); !unknown && s.rows("t") != 1 {
		t.Errorf("after a lost answer it got %+v and %v, and the table is empty", got, err)
	}
}

func TestARepeatGetsItsFirstCountsAfterAColumnIsAdded(t *testing.T) {
	s := start(t)
	s.create("t")
	const body = row + `{"id":2,"volts":3}` + "\n"
	const misfit = `{"id":3,"volts":3.3}`
	s.bare(http.MethodPost, "/v1/tables/t/rows?bad_rows=divert", body, numbered...)
	s.bare(http.MethodPost, "/v1/tables/t/rows?unknown=ignore", misfit, keyed...)
	must(s.admin.AddColumn(t.Context(), "t", "volts", "int"))
	if got := s.post("t", body, numbered); !got.Duplicate || got.Rows != 1 || got.Rejected != 1 {
		t.Errorf("the repeat of a row and a reject got %+v", got)
	}
	if got := s.bare(http.MethodPost, "/v1/tables/t/rows?unknown=ignore", misfit, keyed...); !got.Duplicate || got.Rows != 1 {
		t.Errorf("the repeat of a row that no longer fits got %+v", got)
	}
}

// Its first answer is lost as well, and it settles an unknown outcome as the documents say.
func TestAProducerThatStartsAgainLosesNoRowsToALostAnswer(t *testing.T) {
	s := start(t)
	l, first := s.link(), client.Write{Body: []byte(row), Producer: "depot", Sequence: 1}
	s.create("t")
	must(l.Write(t.Context(), "t", first))
	s.replace("t")
	l.loseNext(func(deliver func()) { deliver() })
	if got, err := l.Write(t.Context(), "t", first); err != nil || got.Former || got.Duplicate != got.Retried || s.rows("t") != 1 {
		t.Errorf("one call got %+v and %v", got, err)
	}

	// This time the call ends before any node has answered, and another client repeats it.
	s.replace("t")
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	l.loseNext(func(func()) { giveUp() })
	_, err := l.Write(ctx, "t", first)
	unknown, ok := errors.AsType[*client.UnknownOutcomeError](err)
	if !ok {
		t.Fatalf("the call that was given up got %v", err)
	}
	if got, err := s.admin.Write(t.Context(), "t", unknown.Write); err != nil || got.Duplicate || s.rows("t") != 1 {
		t.Errorf("its repeat got %+v and %v", got, err)
	}
}

func TestARepeatWithAKeptGenerationIsFoundInTheFormerTable(t *testing.T) {
	s := start(t)
	l := s.link()
	s.create("t")
	must(l.Write(t.Context(), "t", client.Write{Body: []byte(row), Producer: "depot", Sequence: 1}))
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	l.loseNext(func(deliver func()) { deliver(); giveUp() })
	_, err := l.Write(ctx, "t", client.Write{Body: []byte(row), Producer: "depot", Sequence: 2})
	unknown, ok := errors.AsType[*client.UnknownOutcomeError](err)
	if !ok {
		t.Fatalf("the call that was given up got %v", err)
	}
	s.rotate("t")
	if got, err := s.admin.Write(t.Context(), "t", unknown.Write); err != nil || !got.Former || s.rows("t") != 0 {
		t.Errorf("its repeat got %+v and %v", got, err)
	}
}

// The client has kept the generation of the table before, and has no receipt that is as new as the other client's write.
func TestAWriteIsNewAlthoughAnotherClientMadeTheSameInTheFormerTable(t *testing.T) {
	s := start(t)
	l, second := s.link(), client.Write{Body: []byte(row), Producer: "depot", Sequence: 2}
	s.create("t")
	must(l.Write(t.Context(), "t", client.Write{Body: []byte(row), Producer: "depot", Sequence: 1}))
	must(s.admin.Write(t.Context(), "t", second))
	s.replace("t")
	l.loseNext(func(deliver func()) { deliver() })
	if got, err := l.Write(t.Context(), "t", second); err != nil || got.Former || s.rows("t") != 1 {
		t.Errorf("got %+v and %v, and the table has %d rows", got, err, s.rows("t"))
	}
}
