package kafka

import (
	"context"
	"fmt"
	"net"
	"runtime"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/sys/limit"
)

type manyTables struct {
	*fake
	names []string
}

func (m manyTables) Names(context.Context) ([]string, error) { return m.names, nil }

func serverWithTables(t *testing.T, count int) (*Server, *producer.Conn) {
	s, catalog := newServer(new(fake)), manyTables{fake: new(fake)}
	t.Cleanup(s.Close)
	for i := range count {
		catalog.names = append(catalog.names, fmt.Sprint("a_table_with_an_ordinary_name_", i))
	}
	s.Catalog = catalog
	near, far := net.Pipe()
	go s.open(far).serve()
	client := producer.New(near)
	if err := client.SignIn("token"); err != nil {
		t.Fatal(err)
	}
	return s, client
}

func TestEveryRequestHasABudget(t *testing.T) {
	// Each of these has few bytes, and may have a large answer.
	lists := map[kmsg.Key]kmsg.Request{
		kmsg.Metadata:       &kmsg.MetadataRequest{Version: 8},
		kmsg.ListGroups:     &kmsg.ListGroupsRequest{},
		kmsg.DescribeGroups: &kmsg.DescribeGroupsRequest{Groups: []string{"g"}},
		kmsg.OffsetFetch:    &kmsg.OffsetFetchRequest{Version: 5, Group: "g"},
	}
	for key := range offered {
		t.Run(key.Name(), func(t *testing.T) {
			s, client := serverWithTables(t, 400)
			room := s.listRooms[budgets[key]]
			if budgets[key] == 0 || (room == nil) != (lists[key] == nil) {
				t.Fatal("say in budgets.go what pays for its answer, and if that is room for lists, give this test such a request")
			} else if room == nil {
				return
			}
			release, err := room.SetSize(64<<20, 0).TakeFor(t.Context(), limit.Client{Token: "another"}, 64<<20)
			if err != nil {
				t.Fatal(err)
			}
			answered := make(chan error, 1)
			go func() {
				_, err := client.Call(lists[key])
				answered <- err
			}()
			for room.OfToken("token") == 0 {
				if runtime.Gosched(); len(answered) > 0 {
					t.Fatalf("it has ended with %v, and has not waited for room", <-answered)
				}
			}
			if release(); <-answered != nil {
				t.Fatal("it got no answer once there was room")
			}
			for room.Held()+s.Account.Arriving().Held() > 0 { // The connection is idle, and must come to hold nothing.
				runtime.Gosched()
			}
		})
	}
}

func TestAListOfTopicsIsChargedItsRealSize(t *testing.T) {
	const tables = 2000
	s, _ := serverWithTables(t, tables)
	_, far := net.Pipe()
	c := s.open(far)
	c.session.Store(&session{token: "token"})
	if err := c.listTables(); err != nil {
		t.Fatal(err)
	}
	before := liveBytes()
	response, err := c.metadata(&kmsg.MetadataRequest{Version: 8}, true)
	if err != nil || len(response.(*kmsg.MetadataResponse).Topics) != tables {
		t.Fatal(err)
	}
	bytes := response.AppendTo(nil)
	if held, charged := liveBytes()-before, int64(tables*(topicBytes+Partitions*partitionBytes)); held > charged {
		t.Errorf("it takes %d bytes, and is charged %d", held, charged)
	}
	runtime.KeepAlive(response)
	runtime.KeepAlive(bytes)
}
