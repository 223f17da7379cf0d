package backup

import (
	"context"
	"fmt"
	"time"
)

// Without its catalog, a snapshot of a store looks just like the store of a cluster that stopped when the snapshot was made.
// What came later has left no trace in it. So a restore finds out until when nodes have used each store, and that must be
// the time at which the cluster failed. The operator is asked for that time, unless the catalog is up to date or the stores are a local cluster's own.

// evidenceSlack is how long before a failure the last trace may be. Nodes leave one every two seconds, and another node
// steps in after six. Ages are in whole seconds.
const evidenceSlack = 10 * time.Second

// Evidence says how new the main store is, or the pack stores.
type Evidence struct {
	Store string `json:"store"` // in words
	// Until is when nodes last used it, or zero if nothing shows that.
	Until time.Time `json:"until,omitzero"`
	// Doubt, unless it is empty, says why later writes may be missing.
	Doubt string `json:"doubt,omitempty"`
	// Only the main store's has these. Every write that the restore lacks was acknowledged after ResendFrom, unless that is zero.
	// ResendUnknown says that writes may be lacking, and that no such time can be given. See resend.go.
	ResendFrom    time.Time `json:"resend_from,omitzero"`
	ResendUnknown bool      `json:"resend_unknown,omitempty"`
}

func (e Evidence) String() string {
	if e.Until.IsZero() {
		return "nothing shows until when " + e.Store + " kept all writes."
	}
	return fmt.Sprintf("the newest evidence in %s is from %s, %s ago.", e.Store, e.Until.Format(time.RFC3339), time.Since(e.Until).Truncate(time.Second))
}

// Traces are the last that nodes have left. Each is zero if it is of unknown age.
type Traces struct {
	Main       time.Time
	PackStores *time.Time // nil if there are none
}

// weighEvidence returns Report.Evidence.
func (s *sources) weighEvidence(ctx context.Context, o Options) ([]Evidence, error) {
	if o.Traces == nil {
		return nil, nil
	}
	var unfinished []string // A restore that was cut short has accepted nothing, not even the store's age.
	for _, m := range s.markers {
		if s.isOfUnfinished(m) {
			unfinished = append(unfinished, m.Key())
		}
	}
	traces, err := o.Traces(ctx, s.knownPackStores, unfinished)
	if err != nil {
		return nil, fmt.Errorf("finding out how new the stores are: %w", err)
	}
	vouched := o.OwnStores || s.upToDate()
	all := []Evidence{weigh("the main store", traces.Main, o.FailedAt, vouched)}
	if traces.PackStores != nil {
		all = append(all, weigh("the pack stores", *traces.PackStores, o.FailedAt, vouched))
	}
	return all, nil
}

// upToDate reports whether the catalog that is being overwritten is. It then names whatever the stores lack.
func (s *sources) upToDate() bool { return s.newest() == s.present && s.settled }

func weigh(name string, trace, failedAt time.Time, vouched bool) Evidence {
	e := Evidence{Store: name, Until: trace.UTC().Truncate(time.Second)}
	switch {
	case failedAt.IsZero() && vouched:
	case trace.IsZero():
		e.Doubt = "They may be empty, or old copies, or have been full when the nodes stopped."
	case failedAt.IsZero():
		e.Doubt = "A snapshot or a copy from that time would look the same, and would lack all later writes and deletes. " +
			"Say when the cluster failed or was stopped, with --failed-at."
	case trace.Before(failedAt.Add(-evidenceSlack)):
		e.Doubt = fmt.Sprintf("That is %s before --failed-at, so the writes and deletes of that time are missing.", failedAt.Sub(e.Until).Truncate(time.Second))
	}
	return e
}

// doubts returns those of the Losses that come from the age of the stores.
func (r *Report) doubts() (doubts []string) {
	for _, e := range r.Evidence {
		if e.Doubt != "" {
			doubts = append(doubts, e.String()+" "+e.Doubt)
		}
	}
	return doubts
}
