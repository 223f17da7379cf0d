package kafka

import (
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/auth"
)

// expiring stands for a JWT that runs out just after a request has been let in.
type expiring struct {
	auth.Authorizer
	expired atomic.Bool
}

func (e *expiring) Authorize(string, auth.Right, string) error {
	e.expired.Store(true)
	return auth.ErrExpired
}

func (e *expiring) Identify(token string) (auth.Identity, error) {
	if e.expired.Load() {
		return auth.Identity{}, auth.ErrExpired
	}
	return e.Authorizer.Identify(token)
}

// Clients take such an answer as final. After a hang-up they come back with a new JWT.
func TestAJWTThatExpiresUnderARequestGetsNoAnswer(t *testing.T) {
	for _, request := range []kmsg.Request{
		&kmsg.MetadataRequest{Version: 8},
		&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("t")}}},
		&kmsg.DeleteTopicsRequest{TopicNames: []string{"t"}},
	} {
		s, client := serverWithTables(t, 1)
		s.Auth = &expiring{Authorizer: s.Auth}
		if response, err := client.Call(request); err == nil {
			t.Errorf("%T got %+v", request, response)
		}
	}
}
