package httpapi

import (
	"cmp"
	"net/http"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/remove"
)

var deleteParameters, deleteRowsParameters = []string{"where"}, []string{"where", "remove_keys", "accept_loss", keepCopiesParameter}

type deleteReceipt struct {
	Table     string `json:"table"`
	Version   uint64 `json:"version"`
	Rows      int64  `json:"rows"`
	Rejects   int64  `json:"rejects"` // that the table holds afterwards
	Duplicate bool   `json:"duplicate"`
	Former    bool   `json:"former,omitempty"`
	Resend    string `json:"resend,omitempty"`
}

// givesUpVersion reports whether r deletes the rows of just one version, as for a lost pack.
// An admin of all tables may do that even to a table that only the nodes change otherwise.
func givesUpVersion(r *http.Request) bool {
	where := r.URL.Query()["where"]
	ofRows := r.Method == http.MethodDelete && strings.HasSuffix(r.Pattern, "{table}/rows")
	return ofRows && len(where) == 1 && strings.HasPrefix(where[0], table.VersionColumn+".eq.")
}

func (h *handler) deleteRows(w http.ResponseWriter, r *http.Request) error {
	return h.delete(w, r, table.OfRows)
}

func (h *handler) deleteRejects(w http.ResponseWriter, r *http.Request) error {
	return h.delete(w, r, table.OfRejects)
}

// delete must keep the conditions out of logs: they are what someone wants erased.
func (h *handler) delete(w http.ResponseWriter, r *http.Request, content table.Content) error {
	tbl, err := tableName(r)
	if err != nil {
		return err
	}
	p := parseParameters(r)
	if r.ContentLength != 0 {
		p.fail("a delete takes no body; give its conditions as where=COLUMN.OP.VALUE")
	}
	// remove_keys=true has no gain to measure. Off because such a delete looks like an undo, and is none. Give it if those keys are to go
	// (journal/r7-undoing-in-keyed-tables.md).
	removeKeys := p.flag("remove_keys")
	// accept_loss=true has no gain to measure. Off because damage may pass, and consumers keep the keys of such a delete. Give it if verify
	// shows that the damage lasts (journal/r8-a-moment-of-damaged-answers-costs-a-delete-its-tombstones.md).
	acceptLoss := p.flag("accept_loss")
	keepCopies := p.flag(keepCopiesParameter)
	named, err := h.scopedName(r)
	switch {
	case p.err != nil:
		return p.err
	case err != nil:
		return err
	case named.name.Kind == table.ByProducer:
		return table.Invalidf("a delete is named by an Idempotency-Key, not by a producer")
	}
	release, err := h.deletes.Take(r.Context(), 1)
	if err != nil {
		return err
	}
	defer release()
	where := p.values["where"]
	if content == table.OfRejects {
		where = rejectConditions(where)
	}
	q := remove.Request{
		Table: tbl, Generation: r.Header.Get(generationHeader), Content: content, Where: where, Name: named.name,
		RemoveKeys: removeKeys, AcceptLoss: acceptLoss, KeepCopies: keepCopies,
		Authorize: func() (string, error) { return h.tokenName(r) }, // The token may be revoked during a long search.
	}
	resend, err := h.readyDelete(r, &q)
	if err != nil {
		return err
	}
	result, err := h.deleteInRenewed(r.Context(), q)
	// A search takes as long as the table needs. This fails only on a closed connection.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerWait))
	if err != nil {
		return err
	}
	answer := deleteReceipt{cmp.Or(result.Former, tbl), result.Version, result.Rows, result.Rejects, result.Duplicate, result.Former != "", ""}
	if resend != nil {
		answer.Resend = resend(result.Version)
	}
	sendJSON(w, http.StatusOK, jsonType, answer)
	return nil
}
