package registry

import (
	"slices"

	"github.com/turntable-db/turntable/internal/format/framed"
)

// A schema's references can lead to several versions of one name, but a serializer takes only one of them. Confluent's registry and
// its Java clients take the first that they meet, depth first. Its Python client takes the last for Avro.

// referred has all the schemas that one refers to, directly or not.
type referred map[reference]answer

// compile takes the schema itself.
func (all referred) compile(a answer) *framed.Schema {
	first := all.inOrder(a, all.firstOfEach(a))
	if isAvro := a.SchemaType == "" || a.SchemaType == "AVRO"; isAvro {
		if last := all.inOrder(a, all.lastOfEach(a)); !slices.Equal(first, last) {
			return framed.CompileEither(a.Schema, first, last)
		}
	}
	return framed.Compile(a.SchemaType, a.Schema, first)
}

func (all referred) firstOfEach(a answer) map[string]reference {
	chosen := map[string]reference{}
	var visit func(answer)
	visit = func(a answer) {
		for _, r := range a.References {
			if _, isChosen := chosen[r.Name]; !isChosen {
				chosen[r.Name] = r
				visit(all[r])
			}
		}
	}
	visit(a)
	return chosen
}

// lastOfEach walks backwards, so the first that it meets is the last.
func (all referred) lastOfEach(a answer) map[string]reference {
	chosen, seen := map[string]reference{}, map[reference]bool{}
	var visit func(answer)
	visit = func(a answer) {
		for _, r := range slices.Backward(a.References) {
			if _, isChosen := chosen[r.Name]; !isChosen {
				chosen[r.Name] = r
			}
			if !seen[r] {
				seen[r] = true
				visit(all[r])
			}
		}
	}
	visit(a)
	return chosen
}

// inOrder puts each of the chosen after those that it refers to. It empties chosen.
func (all referred) inOrder(a answer, chosen map[string]reference) (ordered []framed.Reference) {
	for _, named := range a.References {
		if r, isLeft := chosen[named.Name]; isLeft {
			delete(chosen, r.Name)
			ordered = append(append(ordered, all.inOrder(all[r], chosen)...), framed.Reference{Name: r.Name, Text: all[r].Schema})
		}
	}
	return ordered
}
