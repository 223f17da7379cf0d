package model

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/turntable-db/turntable/test/model/data"
)

type historyLine struct {
	Version, Parent uint64
	Kind, By        string
	Writes          []historyWrite
	Column          data.Column
	Removed         int
}

type historyWrite struct {
	Key            string
	Rows, Rejected int
}

func (r *run) history(node, parameters string) (lines []historyLine) {
	body, _, err := r.send(request{node: node, method: "GET", path: r.path("/versions" + parameters)})
	var after uint64
	if _, _ = fmt.Sscanf(parameters, "?after=%d", &after); r.hasExpired(after+1, err) {
		return r.history(node, "")
	}
	r.must(err, "the history", parameters)
	for text := range bytes.Lines(body) {
		var line historyLine
		r.must(json.Unmarshal(text, &line))
		if len(line.Writes) == 0 {
			line.Writes = nil
		} else if line.Kind == "delete" || line.Kind == "expire" {
			line.Writes[0].Key = "" // An expiry's is made up.
		}
		lines = append(lines, line)
	}
	return lines
}

// nextChange returns the first version after the model's that is not a checkpoint. It is for
// changes whose answer names no version.
func (r *run) nextChange() historyLine {
	lines := r.history(data.Pick(r.random, r.nodes...), fmt.Sprint("?after=", r.model.head()))
	i := slices.IndexFunc(lines, func(line historyLine) bool {
		return line.Kind != "checkpoint" && line.Kind != "settle" && line.Version > r.model.head()
	})
	if i < 0 {
		r.Fatalf("the history has no change after version %d, though one was acknowledged", r.model.head())
	}
	return lines[i]
}

// checkHistory expects one gapless chain of the model's changes, with only checkpoints between them.
func (r *run) checkHistory() {
	node := data.Pick(r.random, r.nodes...)
	lines, changes := r.history(node, ""), r.model[1:]
	trimmed := 0
	if len(lines) > 0 && lines[0].Parent > 0 && r.mayBeTrimmed(lines[0].Parent) {
		trimmed = int(lines[0].Parent)
		changes = slices.DeleteFunc(slices.Clone(changes), func(c change) bool { return c.version <= lines[0].Parent })
	}
	for i, got := range lines {
		i += trimmed
		want := historyLine{Kind: "checkpoint"}
		if r.keyed && got.Kind == "settle" {
			want = historyLine{Kind: "settle", Removed: got.Removed}
			r.reached.add("settled rows", got.Removed)
		}
		if len(changes) > 0 && changes[0].version == uint64(i+1) {
			want, changes = changes[0].history, changes[1:]
		}
		if !slices.Contains([]string{"append", "checkpoint", "expire", "settle"}, want.Kind) {
			want.By = "first"
		}
		if want.Version, want.Parent = uint64(i+1), uint64(i); !reflect.DeepEqual(got, want) {
			r.Fatalf("the history has %+v, want %+v", got, want)
		}
	}
	if len(changes) > 0 {
		r.Fatalf("the history ends at %d, before the acknowledged version %d", len(lines), changes[0].version)
	}

	after := int(r.drawVersion())
	limit := int(r.random.Float64() * float64(len(lines)-after+1))
	if r.mayBeTrimmed(uint64(after)+1) || trimmed > 0 {
		return
	}
	part := r.history(node, fmt.Sprintf("?after=%d&limit=%d", after, limit))
	if !slices.EqualFunc(part, lines[after:][:limit], func(a, b historyLine) bool { return reflect.DeepEqual(a, b) }) {
		r.Fatalf("%d versions after %d are %+v", limit, after, part)
	}
}
