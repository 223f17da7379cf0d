package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/sys/duration"
	"github.com/turntable-db/turntable/internal/table"
)

// Delete removes the rows that match all the filters. It counts them before it asks, and the
// generation ties the filters, the count and the delete to one table. d has what the user allows.
func (s *Session) Delete(ctx context.Context, name string, filters []string, d client.Delete, consent Consent) error {
	if len(filters) == 0 {
		return errors.New("a delete needs at least one --where, such as --where parcel=P00042")
	}
	t, err := s.Client.Table(ctx, name)
	if err != nil {
		return err
	}
	where, err := apiFilters(t.Columns, filters)
	if err != nil {
		return err
	}
	resend := d.Generation
	d.Where, d.Generation, d.Resendable = where, t.Generation, true
	if !consent.Yes {
		matches, err := s.countRows(ctx, name, d)
		if err == nil {
			err = s.ask(consent, "Delete %s of the %s in %s, where %s?", thousands(matches), count(t.Rows, "row"), t.Name, inSQL(t.Columns, where))
		}
		if err != nil {
			return err
		}
	}
	d.Generation = cmp.Or(resend, d.Generation)
	receipt, err := s.Client.Delete(ctx, name, d)
	if err != nil {
		return err
	}
	return s.show(receipt, func() error {
		_, err := fmt.Fprintf(s.Out, "Deleted %s from %s, in version %d.\n", count(receipt.Rows, "row"), receipt.Table, receipt.Version)
		if err == nil && receipt.Rejects > 0 {
			_, err = fmt.Fprintf(s.Out, "It also holds %s, which a delete of rows does not search.\n", count(receipt.Rejects, "reject"))
		}
		return err
	})
}

func (s *Session) countRows(ctx context.Context, name string, d client.Delete) (n int64, _ error) {
	q := client.Query{Where: d.Where, Generation: d.Generation, Columns: []string{"_turntable_version"}}
	stream, err := s.Client.Read(ctx, name, q, client.NDJSON)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	lines := bufio.NewScanner(stream)
	for lines.Scan() {
		n++
	}
	return n, lines.Err()
}

// SetRetention sets a table's rule, or with nil turns it off. It asks first as Delete does.
func (s *Session) SetRetention(ctx context.Context, name string, rule *client.Retention, consent Consent) error {
	return s.Alter(ctx, name, func(t client.Table) (client.Table, error) {
		if rule != nil {
			if err := s.askAboutRule(ctx, t, rule, consent); err != nil {
				return t, err
			}
			rule.Generation = t.Generation
		}
		return s.Client.SetRetention(ctx, name, rule)
	})
}

// askAboutRule spells the time out, since 6m is easily taken for months, and counts the rows that would go at once.
func (s *Session) askAboutRule(ctx context.Context, t client.Table, rule *client.Retention, consent Consent) error {
	if consent.Yes {
		return nil
	}
	keep, err := duration.Parse(rule.Keep)
	if err != nil || keep <= 0 {
		return fmt.Errorf("--keep must be a time above zero such as 90d, in d (days), h, m (minutes) or s, not %q", rule.Keep)
	}
	i := slices.IndexFunc(t.Columns, func(c client.Column) bool { return c.Name == rule.Column })
	if i < 0 || !slices.Contains([]string{"timestamptz", "timestamp", "date"}, t.Columns[i].Type) {
		return fmt.Errorf("%s has no timestamptz, timestamp or date column called %q", t.Name, rule.Column)
	}
	columnType, _ := table.ParseType(t.Columns[i].Type)
	tooOld := rule.Column + ".lt." + table.Retention{Keep: keep}.OlderThan(columnType.Primitive, time.Now())
	matches, err := s.countRows(ctx, t.Name, client.Delete{Where: []string{tooOld}, Generation: t.Generation})
	if err != nil {
		return err
	}
	return s.ask(consent, "Keep the rows of %s for %s, going by %s? That removes %s of its %s now, and more as they grow old.",
		t.Name, duration.InWords(keep), rule.Column, thousands(matches), count(t.Rows, "row"))
}
