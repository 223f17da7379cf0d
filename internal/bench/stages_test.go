package bench

import (
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

func scraped(t *testing.T, text string) metrics {
	m := metrics{}
	if err := m.parse(&http.Response{Body: io.NopCloser(strings.NewReader(strings.ReplaceAll(text, "STAGE", stageMetric)))}); err != nil {
		t.Fatal(err)
	}
	return m
}

func TestStagesAreWhatTheHistogramsGained(t *testing.T) {
	before := scraped(t, `STAGE_bucket{stage="total",le="0.1"} 900
STAGE_bucket{stage="total",le="0.2"} 900
STAGE_bucket{stage="total",le="+Inf"} 1000
STAGE_sum{stage="total"} 500`)
	after := scraped(t, `STAGE_bucket{stage="total",le="0.1"} 900
STAGE_bucket{stage="total",le="0.2"} 1000
STAGE_bucket{stage="total",le="+Inf"} 1100
STAGE_sum{stage="total"} 515
STAGE_bucket{stage="queue",le="0.001"} 90
STAGE_bucket{stage="queue",le="+Inf"} 100
STAGE_sum{stage="queue"} 2`)
	stages := Stages{}
	stages.addMetrics(after.since(before))
	want := []StageFigures{{"total", 100, 150, 150, 199, 199.9}, {"queue", 100, 20, 0, 1, 1}, {Stage: stageMessages, Mean: 130}}
	if got := stages.figures(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAMinuteShowsItsWorstMachine(t *testing.T) {
	m := newMinute()
	m.addCPU("node-1", MachineCPU{Busy: 90, Idle: 10})
	m.addCPU("node-2", MachineCPU{Busy: 10, Idle: 75, Withheld: 15})
	m.addCPU("node-3", MachineCPU{Withheld: 1}) // too short a time to tell
	if withheld, busy := m.machineShares(); withheld != 15 || busy != 90 {
		t.Errorf("%v%% withheld and %v%% busy", withheld, busy)
	}
}
