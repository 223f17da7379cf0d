package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestADeleteMayTakeLongerThanRetryFor(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(500 * time.Millisecond)
		fmt.Fprint(w, `{"rows": 7}`)
	}))
	defer server.Close()
	c, err := New(Config{URLs: []string{server.URL}, Token: "token", TryTimeout: 200 * time.Millisecond, RetryFor: 100 * time.Millisecond})
	if err != nil {
		t.Fatal(err)
	}
	if receipt, err := c.Delete(t.Context(), "t", Delete{Where: []string{"n.eq.1"}, Generation: "1.0"}); err != nil || receipt.Rows != 7 {
		t.Errorf("it got %+v, %v", receipt, err)
	}
}
