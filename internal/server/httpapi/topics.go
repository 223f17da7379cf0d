package httpapi

import (
	"context"
	"net/http"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// Topics is what requests need of *topics.Service.
type Topics interface {
	List(ctx context.Context) ([]topics.Topic, error)
	Get(ctx context.Context, name string) (topics.Topic, error)
	Set(ctx context.Context, by string, t topics.Topic) (existed bool, err error)
	Delete(ctx context.Context, by, name string) error
	ShiftsIn(ctx context.Context, name string, t *table.Snapshot) (topics.Shifts, error)
}

func (h *handler) listTopics(w http.ResponseWriter, r *http.Request) error {
	all, err := h.Topics.List(r.Context())
	if err == nil {
		sendJSON(w, http.StatusOK, jsonType, map[string]any{"topics": all})
	}
	return err
}

func (h *handler) getTopic(w http.ResponseWriter, r *http.Request) error {
	topic, err := h.Topics.Get(r.Context(), r.PathValue("name"))
	if err == nil {
		sendJSON(w, http.StatusOK, jsonType, topic)
	}
	return err
}

func (h *handler) setTopic(w http.ResponseWriter, r *http.Request) error {
	topic := topics.Topic{Name: r.PathValue("name")}
	if err := h.receiveJSON(w, r, &topic, `{"table": "scans", "evolve": true}`); err != nil {
		return err
	}
	if topic.Table = table.CanonicalName(topic.Table); topic.Name != r.PathValue("name") {
		return table.Invalidf("the body names another topic than the path")
	}
	by, err := h.tokenName(r)
	if err != nil {
		return err
	}
	existed, err := h.Topics.Set(r.Context(), by, topic)
	if err != nil {
		return err
	}
	h.Log.Info("set a topic", "topic", topic.Name, "table", topic.Table, "evolve", topic.Evolve, "by", by)
	status := http.StatusCreated
	if existed {
		status = http.StatusOK
	}
	sendJSON(w, status, jsonType, topic)
	return nil
}

func (h *handler) deleteTopic(w http.ResponseWriter, r *http.Request) error {
	name := r.PathValue("name")
	by, err := h.tokenName(r)
	if err == nil {
		err = h.Topics.Delete(r.Context(), by, name)
	}
	if err == nil {
		h.Log.Info("deleted a topic", "topic", name, "by", by)
		sendJSON(w, http.StatusOK, jsonType, map[string]string{"deleted": name})
	}
	return err
}
