package httpapi

import (
	"context"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/write/remove"
)

type slowRemover time.Duration

func (d slowRemover) Delete(context.Context, remove.Request) (remove.Result, error) {
	time.Sleep(time.Duration(d))
	return remove.Result{Rows: 7}, nil
}

func TestADeleteIsAnsweredHoweverLongItsSearchTakes(t *testing.T) {
	t.Parallel()
	const limit = 200 * time.Millisecond
	f, config := newFake()
	config.Remover = slowRemover(2 * limit)
	server := newServer(New(config))
	server.WriteTimeout = limit
	f.url = listen(t, server)
	f.send(t, "DELETE /v1/tables/scans/rows?where=n.eq.1", "", generationHeader, "1.0").expect(t, 200, `"rows":7`)
}
