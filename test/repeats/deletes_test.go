package repeats

import (
	"net/http"
	"testing"

	"github.com/turntable-db/turntable/client"
)

func TestADeleteIsRecognizedAfterItsGenerationIsOver(t *testing.T) {
	s := start(t)
	for name, end := range map[string]func(string){
		"altered":  func(n string) { must(0, s.admin.DropColumn(t.Context(), client.Table{Name: n}, "at")) },
		"renamed":  func(n string) { s.rename(n, "elsewhere") },
		"dropped":  s.drop,
		"rotated":  s.rotate,
		"replaced": s.replace,
	} {
		s.create(name)
		s.post(name, row, nil)
		generation := must(s.admin.Table(t.Context(), name)).Generation
		remove := func(key, where string) answer {
			return s.bare(http.MethodDelete, "/v1/tables/"+name+"/rows?where="+where, "", "Idempotency-Key", key, "Turntable-Generation", generation)
		}
		first := remove("first", "id.eq.1")
		end(name)
		if got := remove("first", "id.eq.1"); !got.Duplicate || got.Version != first.Version || got.Rows != 1 || got.Former == (name == "altered") {
			t.Errorf("%s: the repeat of %+v got %+v", name, first, got)
		}
		for key, where := range map[string]string{"other": "id.eq.1", "first": "id.eq.2"} {
			if got := remove(key, where); got.Status/100 != 4 {
				t.Errorf("%s: a new delete with the key %s got %+v", name, key, got)
			}
		}
	}
}
