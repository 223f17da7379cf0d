package repeats

import (
	"net/http"
	"testing"

	"github.com/turntable-db/turntable/client"
)

// An operator gives up on a mistaken rule whose request is still on its way, and asks for what the table had.
func TestALateRuleCannotFollowARequestThatKeptTheRule(t *testing.T) {
	s, ctx := start(t), t.Context()
	for name, rule := range map[string]*client.Retention{"off": nil, "same": {Column: "at", Keep: "2160h"}} {
		s.create(name)
		if rule != nil {
			must(s.admin.SetRetention(ctx, name, rule))
		}
		seen, l := must(s.admin.Table(ctx, name)).Generation, s.link()
		kept := must(l.SetRetention(ctx, name, rule)).Generation
		late := s.bare(http.MethodPatch, "/v1/tables/"+name, `{"retention": {"column": "at", "keep": "1h"}}`, "Turntable-Generation", seen)
		if late.Status/100 != 4 {
			t.Errorf("%s: the late rule got %+v", name, late)
		}
		if repeat := l.copyOfLast()(); repeat.Status != http.StatusOK || must(s.admin.Table(ctx, name)).Generation != kept {
			t.Errorf("%s: a repeat got %+v, or the rule has changed again", name, repeat)
		}
	}
}
