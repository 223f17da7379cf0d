package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

func succeed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func catalogAt(t *testing.T, format table.Format) *catalog.Client {
	etcd := etcdtest.Start(t)
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS})
	succeed(t, err)
	t.Cleanup(c.Close)
	_, _, err = c.Propose(t.Context(), member.Propose{Next: member.View{ID: 1, Format: format}})
	succeed(t, err)
	return c
}

// makeHundred makes an array in which every tenth token lasts. Of the others, all but the first ten expire at end, and those an hour later.
func makeHundred(t *testing.T, k *Keyring, end time.Time) (secrets []string) {
	var tokens []*Token
	for i := range 100 {
		tokens = append(tokens, &Token{Name: fmt.Sprintf("t%02d", i), Right: []Right{Read, Append, Write}[i%3], Producer: fmt.Sprint("p", i)})
		if i < 9 {
			tokens[i].Expires = end.Add(time.Hour)
		} else if i%10 != 9 {
			tokens[i].Expires = end
		}
	}
	secrets, err := k.CreateAll(t.Context(), "admin", tokens)
	succeed(t, errors.Join(err, k.load(t.Context(), time.Now())))
	return secrets
}

func TestAShrunkBatchKeepsJustItsLastingTokensOnEveryNode(t *testing.T) {
	ctx, c, end := t.Context(), catalogAt(t, table.OldestFormat), time.Now().Add(time.Hour)
	sweeper, other, fresh := NewKeyring("admin", nil, c), NewKeyring("admin", nil, c), NewKeyring("admin", nil, c)
	secrets := makeHundred(t, sweeper, end)
	before, err := c.Settings(ctx, "")
	succeed(t, err)
	succeed(t, sweeper.Revoke(ctx, "admin", "t19"))
	succeed(t, other.Revoke(ctx, "admin", "t29")) // of which the sweeper has not heard
	sweeper.shrinkBatches(ctx, end.Add(time.Minute))
	succeed(t, other.Revoke(ctx, "admin", "t39"))

	var ended []string
	for _, k := range []*Keyring{sweeper, other, fresh} {
		succeed(t, k.load(ctx, time.Now()))
		if all, _ := k.allBatches(); all[0].len() != 18 {
			t.Errorf("a copy holds %d tokens", all[0].len())
		}
		ended = nil
		for i, secret := range secrets {
			name, lasts := fmt.Sprintf("t%02d", i), i < 10 || slices.Contains([]int{49, 59, 69, 79, 89, 99}, i)
			g, known, _ := k.lookUp(hash(secret))
			if known != lasts {
				t.Errorf("%s is known: %v", name, known)
			} else if !known {
				ended = append(ended, name)
			} else if got := g.token(); got.Name != name || got.Producer != fmt.Sprint("p", i) || got.Right != []Right{Read, Append, Write}[i%3] || got.Expires.IsZero() == (i < 9) {
				t.Errorf("%s has become %+v", name, got)
			}
		}
	}
	after, err := c.Settings(ctx, "")
	if got := catalog.EndedTokens(before, after); err != nil || !slices.Equal(got, ended) {
		t.Errorf("a restore would name %v as ended: %v", got, err)
	}
}

// overtaken lets another node act just before the first attempt to put a batch.
type overtaken struct {
	*catalog.Client
	first  func()
	yields int
}

func (o *overtaken) PutTokenBatch(ctx context.Context, asker catalog.TokenID, checked catalog.TokenCursor, id string, record []byte) (catalog.TokenOutcome, error) {
	o.first()
	o.first = func() {}
	return o.Client.PutTokenBatch(ctx, asker, checked, id, record)
}

func (o *overtaken) YieldToBatch(ctx context.Context, pause time.Duration) error {
	o.yields++
	return o.Client.YieldToBatch(ctx, pause)
}

func TestOnlyANewTokenOvertakesAnArrayAndTheNextOnesThenPause(t *testing.T) {
	ctx, c := t.Context(), &overtaken{Client: catalogAt(t, table.OldestFormat)}
	arrays, singles := NewKeyring("admin", nil, c), NewKeyring("admin", nil, c.Client)
	create := func(name string) func() {
		return func() {
			_, err := singles.Create(ctx, "admin", &Token{Name: name, Right: Read})
			succeed(t, err)
		}
	}
	for _, step := range []struct {
		name   string
		first  func()
		yields int
		want   error
	}{
		{"a", create("single"), 1, nil},
		{"b", func() { succeed(t, singles.Revoke(ctx, "admin", "single")) }, 0, nil},
		{"c", create("c"), 1, ErrTokenExists},
	} {
		c.first, c.yields = step.first, 0
		if _, err := arrays.CreateAll(ctx, "admin", []*Token{{Name: step.name, Right: Read}}); !errors.Is(err, step.want) || c.yields != step.yields {
			t.Errorf("%s: %v, after %d pauses", step.name, err, c.yields)
		}
	}

	const pause = 200 * time.Millisecond
	succeed(t, c.YieldToBatch(ctx, pause)) // for an array that never comes
	began := time.Now()
	if create("patient")(); time.Since(began) < pause {
		t.Error("a single token has not paused")
	}
}
