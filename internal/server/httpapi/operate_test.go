package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

func TestOnlyAWorkingMemberSaysThatAProcessIsEvicted(t *testing.T) {
	view := member.View{Members: []member.Member{{Incarnation: 1, Process: 11}, {Incarnation: 2, Process: 22}}}
	for _, test := range []struct {
		status        member.Status
		process, want string
	}{
		{member.Status{Self: 1, View: view}, "33", "true"},
		{member.Status{Self: 1, View: view}, "22", ""},
		{member.Status{Self: 1, View: view}, "", ""},
		{member.Status{Self: 1, View: view, NoCatalog: true}, "33", ""},
		{member.Status{View: view}, "33", ""},
	} {
		_, c := newFake()
		c.Standing = func() *member.Status { return &test.status }
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/healthz", nil)
		r.Header.Set(processHeader, test.process)
		if New(c).ServeHTTP(w, r); w.Code != http.StatusOK || w.Header().Get(evictedHeader) != test.want {
			t.Errorf("%+v: got %d with %v", test, w.Code, w.Header())
		}
	}
}
