package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"strconv"
	"strings"
)

// Format is a way to spell rows.
type Format string

// The formats in which rows can be written and read.
const (
	NDJSON Format = "application/x-ndjson"
	CSV    Format = "text/csv"
	Arrow  Format = "application/vnd.apache.arrow.stream"
)

// Write is rows that land in one version, all or none.
//
// Leave the name out unless the write must survive a restart of your own process. Then
// give it a Key, which is remembered for 15 minutes, or a Producer and a Sequence from 1,
// which are remembered for ever, and send the same Body each time.
type Write struct {
	Body   []byte
	Format Format // NDJSON if empty
	// Divert keeps each bad row as a Reject, instead of refusing the write. It is not for Arrow.
	// It lets the good rows land, a gain that was not measured. It is off because success then no longer means that every row is in the
	// table. Set it if you cannot correct a row and send it again (journal/r3-1-rejects.md).
	Divert bool

	Key      string
	Producer string
	// Series stands in for Producer, for a job with numbers of its own. A token that is bound
	// to a producer may use any series.
	Series   string
	Sequence uint64

	// Generation is set in an UnknownOutcomeError, and says which table the write was sent to. A repeat
	// is looked for in that table first, even if another has taken its name. Save it with the write's name.
	// To send a write again after a restore or a promotion, set it to the Resend of its Receipt.
	Generation string
	// Resendable has the Receipt's Resend filled in. A Writer that keeps writes sets it. It is off because it lengthens
	// each answer. Set it if you keep a log of your writes (journal/r8-a-write-that-is-sent-again-carries-its-receipt.md).
	Resendable bool
	// Within ties the parts of one job to one table. It is any generation of that table, and once another
	// has taken the name, the write fails with the code table_altered.
	Within string
}

// Receipt says that a write is durable, and readable on every node.
type Receipt struct {
	Table   string `json:"table"`
	Version uint64 `json:"version"`
	Rows    int64  `json:"rows"`
	// Rejected counts the rows that a write with Divert has kept as rejects. They are not among Rows.
	Rejected int64 `json:"rejected,omitempty"`
	// Rejects is set by a delete, which does not search them: it is how many the table holds.
	Rejects int64 `json:"rejects,omitempty"`
	// Duplicate means that an earlier attempt had landed already, in Version.
	Duplicate bool `json:"duplicate"`
	// Retried means that this call had made an attempt which may have landed, so that a duplicate may be its own.
	Retried bool `json:"-"`
	// Former means that this was in a table which has given up the name since. Table is what that is called now.
	Former bool `json:"former,omitempty"`
	// Uncounted means that Rows and Rejected are not known, because that version has left the history.
	Uncounted bool `json:"uncounted,omitempty"`
	// Resend is set if the write was Resendable. With that as its Generation, a write that the cluster has lost
	// lands in the same table and with the same meaning as before, or else is refused.
	Resend string `json:"resend,omitempty"`
}

// UnknownOutcomeError means that the client gave up on a write that may have landed. Any
// other error from a write means that this call added no rows, and never will.
type UnknownOutcomeError struct {
	// Write carries the name that it was sent under. Send it again to settle it.
	Write Write
	Err   error
}

func (e *UnknownOutcomeError) Error() string {
	return "the write may or may not have landed: " + e.Err.Error()
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Err }

// Append writes rows as one write. A row is anything that encoding/json turns into an
// object, such as a struct or a map. A string that is not valid UTF-8 is refused, as are bytes for a string column.
func Append[Row any](ctx context.Context, c *Client, table string, rows []Row) (Receipt, error) {
	body, err := encodeRows(ctx, c, table, rows)
	if err != nil {
		return Receipt{}, err
	}
	return c.Write(ctx, table, Write{Body: body})
}

func encodeRows[Row any](ctx context.Context, c *Client, table string, rows []Row) ([]byte, error) {
	var body bytes.Buffer
	encoder, withBytes := json.NewEncoder(&body), map[string]bool{}
	for i := range rows {
		start := body.Len()
		err := encoder.Encode(&rows[i])
		if err == nil && !hasReplacement(body.Bytes()[start:]) && isPlain(reflect.ValueOf(&rows[i]), 0) {
			continue
		} else if err == nil {
			err = keepExact(&body, start, &rows[i])
		}
		if err != nil {
			return nil, fmt.Errorf("row %d: %w", i+1, err)
		}
		noteBytes(withBytes, nil, reflect.ValueOf(&rows[i]), 0)
	}
	if err := c.checkBytes(ctx, table, withBytes); err != nil {
		return nil, err
	}
	return body.Bytes(), nil
}

// Write returns once w is durable.
func (c *Client) Write(ctx context.Context, table string, w Write) (Receipt, error) {
	out, err := named(table, w)
	if err != nil {
		return Receipt{}, err
	}
	return c.send(ctx, &out)
}

// outgoing is a write that has a name. All its attempts are tied to one generation of one table. If that
// is over, and the write is sure not to have landed, it starts anew with the present one. A write that isResent never does.
type outgoing struct {
	table       string
	write       Write
	callersName bool
	repeat      bool // its caller gave the generation
}

func named(table string, w Write) (outgoing, error) {
	name := w.Key + w.Producer + w.Series
	if !printable(name) {
		return outgoing{}, fmt.Errorf("the write's name %q must be printable ASCII", name)
	}
	if name == "" && w.Sequence == 0 {
		w.Key = rand.Text()
	}
	return outgoing{table: table, write: w, callersName: name != ""}, nil
}

// send gives a write a request to itself.
func (c *Client) send(ctx context.Context, out *outgoing) (Receipt, error) {
	for range c.restarts {
		if err := out.tie(func() (string, error) { return c.generationToWrite(ctx, out.table, out.callersName) }); err != nil {
			c.forgetGeneration(out.table)
			return Receipt{}, err
		}
		var receipt Receipt
		r := &request{method: http.MethodPost, path: tablePath(out.table) + "/rows", header: headerOf(&out.write), body: out.write.Body, into: &receipt}
		if out.write.Divert {
			r.path += "?bad_rows=divert"
		}
		err := c.do(ctx, r)
		if again, err := c.judge(out, &receipt, err, r.mayLand); !again {
			return receipt, err
		}
	}
	return Receipt{}, errKeptChanging
}

func headerOf(w *Write) http.Header {
	header := http.Header{"Content-Type": {string(cmp.Or(w.Format, NDJSON))}}
	if w.Producer+w.Series != "" || w.Sequence != 0 {
		header.Set("Turntable-Sequence", strconv.FormatUint(w.Sequence, 10))
	}
	if w.Resendable {
		header.Set(resendableHeader, "true")
	}
	for name, value := range map[string]string{"Idempotency-Key": w.Key, "Turntable-Producer": w.Producer, "Turntable-Series": w.Series, generationHeader: w.Generation} {
		if value != "" {
			header.Set(name, value)
		}
	}
	return header
}

// tie gives the write its table's present generation, unless it has one.
func (out *outgoing) tie(present func() (string, error)) (err error) {
	w := &out.write
	if out.repeat = w.Generation != ""; out.repeat {
		return nil
	}
	if w.Generation, err = present(); err != nil {
		return err
	}
	if w.Within != "" && w.Generation != "" && tableOf(w.Within) != tableOf(w.Generation) {
		return &Error{Status: http.StatusConflict, Code: "table_altered", Outcome: "not_written", Detail: "another table has taken the name " + out.table}
	}
	return nil
}

// judge takes the end of a write's attempts at one generation. It returns what the caller is told, unless the write is to start anew.
func (c *Client) judge(out *outgoing, receipt *Receipt, err error, mayLand bool) (again bool, _ error) {
	if err == nil {
		receipt.Retried = receipt.Duplicate && mayLand
		return false, nil
	}
	c.forgetGeneration(out.table)
	// Without a generation, that code says that a former table of the name may have the write.
	generationIsOver := Code(err) == "table_altered" && out.write.Generation != ""
	if mayLand && !generationIsOver {
		return false, &UnknownOutcomeError{Write: out.write, Err: err}
	}
	if isResent(out.write.Generation) {
		return false, err
	}
	out.write.Generation = ""
	return generationIsOver || Code(err) == "table_erased" && !out.repeat, err
}

func tableOf(generation string) string {
	id, _, _ := strings.Cut(generation, ".")
	return id
}

// LastSequence returns the highest of a producer's sequence numbers that has landed, or 0. Lower ones
// may be missing. It needs the right to read, or a token that is bound to that producer.
func (c *Client) LastSequence(ctx context.Context, table, producer string) (uint64, error) {
	path := tablePath(table) + "/producers/" + strings.ReplaceAll(url.PathEscape(producer), ".", "%2E") // it may be called ".."
	answer, err := call[map[string]uint64](ctx, c, http.MethodGet, path, nil)
	return answer["last_sequence"], err
}

// Columns is Table for a token that may only append. It fills in only Name, Version, Columns, Key, NewestBy, Rescue, EarlierNames, Inferred and Generation.
func (c *Client) Columns(ctx context.Context, table string) (Table, error) {
	return call[Table](ctx, c, http.MethodOptions, tablePath(table)+"/rows", nil)
}

// printable keeps out of headers what net/http would refuse to send, which would look like a node's failure.
func printable(s string) bool {
	return !strings.ContainsFunc(s, func(c rune) bool { return c < ' ' || c > '~' })
}
