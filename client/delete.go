package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
)

// Delete removes the rows that match all of its conditions, in one version.
type Delete struct {
	Where []string // such as "parcel.eq.P00042"; there must be at least one
	// Key is made up if it is empty. A repeat under the same key gets the first answer.
	Key string
	// Generation, as a Table or a Stream gave it, keeps the delete from a table that has taken the
	// name since. If it is empty, the table is described first. A key means nothing to another
	// table, so whoever saves a Key for a later repeat must save this with it.
	// To send a delete again after a restore or a promotion, set it to the Resend of its Receipt. It then spares later rows.
	Generation string
	// Resendable is as in Write.
	Resendable bool
	// Rejects removes rejects instead of rows. Where is then on version, token and received_at.
	Rejects bool
	// RemoveKeys lets Where name the version, writer or arrival of a keyed table's rows. Those keys go, and no earlier row of theirs comes back.
	RemoveKeys bool
	// KeepCopies lets rows go although the table has rejects, which may hold the same values. Without it, the error's Code is then copies_remain.
	KeepCopies bool
}

// UnknownDeleteError means that the client gave up on a delete that may have landed. Any other
// error from a delete means that this call removed no rows, and never will.
type UnknownDeleteError struct {
	// Delete carries the key and the generation that it was sent under. Send it again to settle it.
	Delete Delete
	Err    error
}

func (e *UnknownDeleteError) Error() string {
	return "the delete may or may not have landed: " + e.Err.Error()
}

func (e *UnknownDeleteError) Unwrap() error { return e.Err }

// Delete returns once no read of the newest version shows the rows. The receipt counts them.
// A search of a large table is slow, so the time for which nodes stay silent is added to RetryFor, up to MaxRetryFor.
func (c *Client) Delete(ctx context.Context, table string, d Delete) (Receipt, error) {
	if !printable(d.Key) {
		return Receipt{}, fmt.Errorf("the delete's key %q must be printable ASCII", d.Key)
	}
	if d.Key == "" {
		d.Key = rand.Text()
	}
	var err error
	d.Generation, err = c.generationOf(ctx, Table{Name: table, Generation: d.Generation})
	if err != nil {
		return Receipt{}, err
	}
	var receipt Receipt
	content, query := "/rows?", url.Values{"where": d.Where}
	if d.Rejects {
		content = "/rejects?"
	} else if d.KeepCopies {
		query.Set("keep_copies", "true")
	}
	if d.RemoveKeys {
		query.Set("remove_keys", "true")
	}
	r := &request{
		method: http.MethodDelete, path: tablePath(table) + content + query.Encode(),
		header: http.Header{"Idempotency-Key": {d.Key}, generationHeader: {d.Generation}}, into: &receipt, long: true,
	}
	if d.Resendable {
		r.header.Set(resendableHeader, "true")
	}
	err = c.do(ctx, r)
	// Without a body, net/http may have sent it again unseen, so only a refusal for good proves anything.
	if err != nil && (r.mayLand || passing(err)) {
		err = &UnknownDeleteError{Delete: d, Err: err}
	}
	return receipt, err
}

// Retention makes rows leave a table once their time in Column is older than Keep, such as "90d" or "36h".
type Retention struct {
	Column string `json:"column"`
	Keep   string `json:"keep"`
	// Generation is as in Delete, but must be a Table's, which also shows whether the rule has changed since.
	// A table's description leaves it empty.
	Generation string `json:"-"`
}

// SetRetention sets a table's rule, or with nil turns it off.
func (c *Client) SetRetention(ctx context.Context, table string, rule *Retention) (Table, error) {
	change := map[string]any{"retention": rule}
	if rule == nil || rule.Generation == "" {
		return c.alterAsItIs(ctx, table, http.MethodPatch, "", change)
	}
	return c.alter(ctx, Table{Name: table, Generation: rule.Generation}, http.MethodPatch, "", change)
}
