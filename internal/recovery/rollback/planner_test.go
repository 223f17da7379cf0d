package rollback_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
)

func TestOnlyOneNodeReplacesAPlannerAndOnlyIfItHasStopped(t *testing.T) {
	t.Parallel()
	c, ctx := newForgetful(t).start().Catalog, t.Context()
	standing, err := c.Standing(ctx)
	must(t, err)
	look := func() catalog.Planner {
		p, err := c.Planner(ctx, standing)
		must(t, err)
		return p
	}
	replace := func(last catalog.Planner, node string, want bool) {
		t.Helper()
		if got, err := c.ReplacePlanner(ctx, standing, last, node); got != want || err != nil {
			t.Fatalf("%s in place of %+v: %t, %v", node, last, got, err)
		}
	}
	nobody := look()
	replace(nobody, "a", true)
	replace(nobody, "b", false)

	working := look()
	must(t, c.RenewPlanner(ctx, standing, "a"))
	replace(working, "b", false)

	stopped := look()
	replace(stopped, "b", true)
	replace(stopped, "c", false)
	must(t, c.RenewPlanner(ctx, standing, "a"))
	if last := look(); nobody.Exists || last.Node != "b" {
		t.Errorf("the planner was %+v at first, and is %+v", nobody, last)
	}
}

func TestANodeStartsAlthoughThePlannerHasDied(t *testing.T) {
	t.Parallel()
	f, ctx := newForgetful(t), t.Context()
	c := f.start().Catalog
	standing, err := c.Standing(ctx)
	must(t, err)
	last, err := c.Planner(ctx, standing)
	must(t, err)
	if taken, err := c.ReplacePlanner(ctx, standing, last, "dead"); !taken {
		t.Fatal(err)
	}
	g := f.start()
	if now, err := g.Catalog.Planner(ctx, standing); now.Node != g.Address {
		t.Errorf("the planner is %+v: %v", now, err)
	}
}
