package repeats

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/turntable-db/turntable/client"
)

func failure[T any](_ T, err error) error { return err }

// giveUp makes a call whose only attempt is held back, and returns what delivers that.
func (s *site) giveUp(call func(context.Context, *client.Client) error) func() answer {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	l := s.link()
	l.loseNext(func(func()) { cancel() })
	if err := call(ctx, l.Client); !errors.Is(err, client.ErrChangeUnknown) {
		s.t.Errorf("a call whose attempt may still land got %v", err)
	}
	return l.copyOfLast()
}

func TestNoAttemptLandsAfterAnAnswerThatChangedNothing(t *testing.T) {
	s := start(t)
	type call = func(context.Context, *client.Client) error
	table := client.Table{Name: "t"}
	s.create("t")
	s.create("taken")
	must(s.admin.SetTopic(t.Context(), client.Topic{Name: "topic", Table: "t"}))
	dropColumn := func(ctx context.Context, c *client.Client) error { return c.DropColumn(ctx, table, "at") }
	rename := func(to string) call {
		return func(ctx context.Context, c *client.Client) error { return failure(c.RenameTable(ctx, table, to)) }
	}
	setTopic := func(to string, evolve bool) call {
		return func(ctx context.Context, c *client.Client) error {
			return failure(c.SetTopic(ctx, client.Topic{Name: "topic", Table: to, Evolve: evolve}))
		}
	}
	before := must(s.admin.Table(t.Context(), "t"))
	for name, c := range map[string]struct {
		givenUp, answered call
		code              string
	}{
		"column": {dropColumn, func(ctx context.Context, c *client.Client) error {
			return failure(c.AddColumn(ctx, "t", "at", "timestamptz"))
		}, ""},
		"table": {
			func(ctx context.Context, c *client.Client) error { return c.DropTable(ctx, table) },
			func(ctx context.Context, c *client.Client) error { return failure(c.CreateTable(ctx, "t", columns)) }, "",
		},
		"name":          {rename("other"), rename("t"), ""},
		"refusal":       {rename("other"), rename("taken"), "table_exists"},
		"topic":         {setTopic("t", true), setTopic("t", false), ""},
		"refused topic": {setTopic("taken", false), setTopic("missing", false), "table_not_found"},
		"token": {
			func(ctx context.Context, c *client.Client) error {
				return failure(c.CreateToken(ctx, client.Token{Name: "k", Right: "read"}))
			},
			func(ctx context.Context, c *client.Client) error { return c.RevokeToken(ctx, "k") }, "token_not_found",
		},
	} {
		late := s.giveUp(c.givenUp)
		if err := c.answered(t.Context(), s.admin); client.Code(err) != c.code || (err == nil) != (c.code == "") {
			t.Errorf("%s: the later call got %s: %v", name, client.Code(err), err)
		}
		if got := late(); got.Status != http.StatusConflict {
			t.Fatalf("%s: the late attempt got %+v", name, got)
		}
	}
	if after := must(s.admin.Table(t.Context(), "t")); after.Generation != before.Generation {
		t.Errorf("the generation went from %s to %s, which ends followers", before.Generation, after.Generation)
	}
}

func TestALateRevocationSparesTheTokensThatALaterOneSpared(t *testing.T) {
	s, ctx := start(t), t.Context()
	late := s.giveUp(func(ctx context.Context, c *client.Client) error {
		return failure(c.Revoke(ctx, client.Revocation{Name: "maker", Made: true}))
	})
	secret := must(s.admin.CreateToken(ctx, client.Token{Name: "maker", Right: "admin"})).Secret
	must(must(client.New(client.Config{URLs: []string{s.url}, Token: secret})).CreateToken(ctx, client.Token{Name: "made", Right: "read"}))
	must(0, s.admin.RevokeToken(ctx, "maker"))
	if got := late(); len(must(s.admin.Tokens(ctx))) != 1 {
		t.Errorf("the late revocation got %+v, and has ended the token", got)
	}
}

func TestAnAlterationThatIsOvertakenStartsAnew(t *testing.T) {
	s := start(t)
	s.create("t")
	l := s.link()
	l.loseNext(func(func()) { s.create("t") })
	if got, err := l.RenameColumn(t.Context(), client.Table{Name: "t"}, "at", "when"); err != nil || got.Columns[1].Name != "when" {
		t.Errorf("got %+v and %v", got, err)
	}
}
