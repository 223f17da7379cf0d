package backup

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/recovery/settingslog"
)

func TestStoresMustReachTheTimeOfTheFailure(t *testing.T) {
	ago := func(d time.Duration) time.Time { return time.Now().Add(-d) }
	recent := ago(time.Minute)
	c := openCatalog(t)
	for name, test := range map[string]struct {
		traces  Traces
		options Options
		refusal string
	}{
		"without a time":         {Traces{recent, &recent}, Options{}, "with --failed-at"},
		"pack stores too":        {Traces{recent, &recent}, Options{}, "in the pack stores"},
		"local":                  {Traces{recent, &recent}, Options{OwnStores: true}, ""},
		"as new as the failure":  {Traces{recent, &recent}, Options{FailedAt: ago(55 * time.Second)}, ""},
		"older than the failure": {Traces{Main: recent}, Options{FailedAt: ago(45 * time.Second), OwnStores: true}, "before --failed-at"},
		"main store undated":     {Traces{}, Options{FailedAt: recent}, "nothing shows"},
		"pack stores undated":    {Traces{recent, new(time.Time)}, Options{FailedAt: recent}, "nothing shows"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, c)
			s.write(1)
			test.options.Traces = func(context.Context, string, []string) (Traces, error) { return test.traces, nil }
			report, err := Restore(t.Context(), c, s.store, s.backup(), test.options)
			if test.refusal != "" {
				if !errors.As(err, new(*LossError)) || !strings.Contains(err.Error(), test.refusal) {
					t.Fatalf("want a refusal with %q, got %v", test.refusal, err)
				}
				test.options.AcceptLoss = true
				report, err = Restore(t.Context(), c, s.store, s.backup(), test.options)
			}
			must(t, err)
			if until := report.Evidence[0].Until; !until.Equal(test.traces.Main.Truncate(time.Second)) {
				t.Errorf("it says that its evidence is from %v", until)
			}
			// Readers may have seen versions that are lost.
			if snap, err := c.Read(t.Context(), "scans", 0); err != nil || (snap.Root.Generation != s.snap.Root.Generation) != (test.refusal != "") {
				t.Errorf("the generation is %d (%v)", snap.Root.Generation, err)
			}
		})
	}
}

func TestOnlyARestoreWithoutTheCatalogAsksForTheLastWritesAgain(t *testing.T) {
	s, last := newLogging(t, openCatalog(t)), time.Now().Truncate(time.Second)
	options := Options{Overwrite: true, FailedAt: last, SettingsKeys: []settingslog.Key{settingsKey}, Traces: func(context.Context, string, []string) (Traces, error) {
		return Traces{Main: last}, nil
	}}
	s.loseCatalog()
	for _, want := range []time.Time{last.Add(-evidenceSlack), {}} {
		report, err := Restore(t.Context(), s.catalog, s.store, nil, options)
		if must(t, err); !report.Evidence[0].ResendFrom.Equal(want) {
			t.Errorf("got %v, want %v, with the losses %q", report.Evidence[0].ResendFrom, want, report.Losses())
		}
	}
}
