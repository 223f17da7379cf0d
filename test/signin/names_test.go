package signin

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/test/issuer"
)

// kindsOfToken returns a token of each kind that may write York's rows. Both nodes know them all.
func kindsOfToken(t *testing.T) (site, map[string]holder) {
	provider := issuer.Start(time.Hour)
	t.Cleanup(provider.Close)
	const rule = `[{"claim": "groups", "has": "depots", "right": "append", "where": {"column": "depot", "claim": "depot_id"}}]`
	s := start(t, provider.NodeEnv(t.TempDir(), rule)...)
	kinds := map[string]holder{"plain": s.admin, "jwt": s.as(provider.Sign("van", york))}
	for name, limits := range map[string][]string{
		"confined": {"--where", "depot=york"}, "by-parcel": {"--where", "parcel=P1"},
		"bound": {"--producer", "p"}, "both": {"--producer", "p", "--where", "depot=york"},
	} {
		kinds[name] = s.as(s.command(true, s.admin.Token, "", append([]string{"token", "create", name, "--right", "append"}, limits...)...))
		for range s.Info().NodeURLs() {
			kinds[name].expect(200, "OPTIONS "+scans, "")
		}
	}
	return s, kinds
}

func (s site) count(n int) int {
	return strings.Count(s.admin.expect(200, fmt.Sprint("GET ", scans, "?where=n.eq.", n), "").Body, "\n")
}

func TestAWriteLandsOnceWhicheverTokenRepeatsIt(t *testing.T) {
	s, kinds := kindsOfToken(t)
	isBound, n := func(kind string) bool { return kind == "bound" || kind == "both" }, 0
	spaceOf := map[string]string{"jwt": "confined", "both": "bound", "plain": "plain", "confined": "confined", "bound": "bound", "by-parcel": "by-parcel"}
	for first, before := range kinds {
		for second, after := range kinds {
			for _, form := range []string{"key", "producer", "series", "producer's series"} {
				n++
				number, status := fmt.Sprint(n), 200
				name := map[string][]string{
					"key":               {"Idempotency-Key", number},
					"producer":          {"Turntable-Producer", "p", "Turntable-Sequence", number},
					"series":            {"Turntable-Series", number, "Turntable-Sequence", "1"},
					"producer's series": {"Turntable-Producer", "p", "Turntable-Series", number, "Turntable-Sequence", "1"},
				}[form]
				isUnconfined := func(kind string) bool { return kind == "plain" || isBound(kind) }
				sameProducer := form == "producer's series" && isUnconfined(first) && isUnconfined(second)
				if form == "key" && isBound(first) != isBound(second) {
					continue // A producer's keys are its own.
				} else if strings.HasSuffix(form, "series") && spaceOf[first] != spaceOf[second] && !sameProducer {
					status = 409
				}
				before.expect(200, "POST "+scans, row("york", n), name...)
				a := after.expect(status, "POST "+scans, row("york", n), name...)
				if told := strings.Contains(a.Body, `"rows":1,"duplicate":true`) || strings.Contains(a.Body, `"other_token"`); !told || s.count(n) != 1 {
					t.Errorf("a %s, sent with %s and then with %s, has landed %d times: %v", form, first, second, s.count(n), a)
				}
			}
		}
	}
}

func TestAnothersNameTellsAConfinedTokenNothingAndStopsNoWrite(t *testing.T) {
	s, kinds := kindsOfToken(t)
	names := [][]string{{"Idempotency-Key", "k"}, {"Turntable-Producer", "p", "Turntable-Sequence", "1"}, {"Turntable-Series", "s", "Turntable-Sequence", "1"}}
	for i, name := range names {
		s.admin.expect(200, "POST "+scans, row("leeds", 1), name...)
		if a := kinds["confined"].expect(200, "OPTIONS "+scans, "", name...); !strings.Contains(a.Body, `"landed":false`) {
			t.Errorf("York is told of %q: %v", name, a)
		}
		// A right guess at the body and a wrong one fare alike.
		for n := range 2 {
			if a := kinds["confined"].expect(403, "POST "+scans, row("leeds", n), name...); !strings.Contains(a.Body, `"row_forbidden"`) {
				t.Errorf("York is told %v", a)
			}
		}
		kinds["confined"].expect(200, "POST "+scans, row("york", 2), name...)
		if s.count(2) != i+1 {
			t.Errorf("York's own write %q has not landed", name)
		}
	}
	other := s.as(s.command(true, s.admin.Token, "", "token", "create", "other", "--right", "append", "--producer", "q"))
	for _, name := range [][]string{{"Idempotency-Key", "day"}, {"Turntable-Series", "day", "Turntable-Sequence", "1"}} {
		kinds["bound"].expect(200, "POST "+scans, row("york", 3), name...)
		other.expect(200, "POST "+scans, row("york", 3), name...)
	}
	if s.count(3) != 4 {
		t.Errorf("two producers' like writes have landed %d times", s.count(3))
	}
}

func TestNamesAndNotesFollowARenamedColumn(t *testing.T) {
	s, kinds := kindsOfToken(t)
	names := [][]string{{"Idempotency-Key", "k"}, {"Turntable-Producer", "p", "Turntable-Sequence", "1"}, {"Turntable-Series", "s", "Turntable-Sequence", "1"}}
	for _, name := range names {
		kinds["confined"].expect(200, "POST "+scans, row("york", 1), name...)
	}
	file := filepath.Join(t.TempDir(), "scans.csv")
	load := func(token, rows string, flags ...string) {
		s.must(os.WriteFile(file, []byte("depot,parcel,n\n"+rows), 0o600))
		s.command(true, token, "", append([]string{"load", file}, flags...)...)
	}
	load(kinds["confined"].Token, "york,P1,2\n")
	load(kinds["confined"].Token, "york,P1,2\nyork,P1,3\n", "--same-file")
	s.command(true, s.admin.Token, "", "rename-column", "scans", "depot", "place")
	s.command(true, s.admin.Token, "", "rename-column", "scans", "place", "site")
	if a := kinds["confined"].expect(403, "POST "+scans, row("york", 9)); !strings.Contains(a.Body, `"code":"forbidden"`) {
		t.Errorf("the token is to blame, and not the row, but it is told %v", a)
	}
	renewed := s.as(s.command(true, s.admin.Token, "", "token", "create", "renewed", "--right", "append", "--where", "site=york"))
	for _, name := range names {
		if a := renewed.expect(200, "OPTIONS "+scans, "", name...); !strings.Contains(a.Body, `"landed":true`) {
			t.Errorf("of %q it is told %v", name, a)
		}
		renewed.expect(200, "POST "+scans, row("york", 1), name...)
	}
	renewed.expect(422, "POST "+scans, row("york", 9), names[1]...)
	s.admin.expect(200, "POST "+scans, row("york", 1), names[1]...)
	load(renewed.Token, "york,P1,2\nyork,P1,3\nyork,P1,4\n", "--same-file")
	s.admin.sees("0 1 1 1 2 3 4", scans)
}
