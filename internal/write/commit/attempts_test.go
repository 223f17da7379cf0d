package commit

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestEntriesAreFoundByAttemptAsInAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var entries byAttempt
	model := map[table.Attempt]*waiting{}
	for step := range 200_000 {
		id := table.Attempt{Origin: table.Incarnation(random.IntN(5)), Serial: random.Uint64N(500) << (3 * random.IntN(4))}
		w, filling := entries.get(id), step/50_000%2 == 0
		switch {
		case w != model[id] || entries.len() != len(model):
			t.Fatalf("at step %d, %v has another entry, or the count is wrong", step, id)
		case w == nil && filling:
			model[id] = new(waiting)
			model[id].Write.Attempt = id
			entries.add(model[id])
		case w != nil && (!filling || random.IntN(2) == 0):
			entries.remove(w)
			delete(model, id)
		}
		if entries.shrink(); step%1000 == 0 && len(slices.Collect(entries.all())) != len(model) {
			t.Fatalf("at step %d, it lists other entries", step)
		}
	}
}
