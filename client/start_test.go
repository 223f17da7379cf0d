package client

import (
	"net/http"
	"slices"
	"testing"
)

func TestAnAttemptCarriesTheNewestEpochThatAnyNodeHasTold(t *testing.T) {
	telling := func(epoch string, answer http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set(epochHeader, epoch)
			answer(w, r)
		}
	}
	busy := refuse(503, "not_written", "")
	c, s := play(t, 3, Config{}, telling("200", busy), telling("7", busy), acknowledge)
	if _, err := Append(t.Context(), c, "t", oneRow); err != nil {
		t.Fatal(err)
	}
	if got := s.seen(func(r *http.Request) string { return r.Header.Get(epochHeader) }); !slices.Equal(got, []string{"", "200", "200"}) {
		t.Errorf("got %q", got)
	}
}
