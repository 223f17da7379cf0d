package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

// A body of mostly nulls takes both decoders, for seconds if the machine is busy.
func TestAnotherTableHasTheSpareDecoder(t *testing.T) {
	busy := limit.Client{Token: "a", Table: "sparse"}
	for other, spared := range map[limit.Client]bool{busy: false, {Token: "a", Table: "small"}: true, {Token: "b", Table: "small"}: true} {
		synctest.Test(t, func(t *testing.T) {
			a := &Account{expanding: Places("decoders", 2)}
			release, err := a.expanding.TakeFor(t.Context(), busy, 2)
			if err != nil {
				t.Fatal(err)
			}
			// The second body has to wait for the first.
			for range 2 {
				done, err := a.Parse(t.Context(), other, 100, 1, true)
				if (err == nil) != spared {
					t.Errorf("%v got %v", other, err)
				}
				if err == nil {
					time.AfterFunc(time.Second, done)
				}
			}
			release()
			time.Sleep(time.Minute)
		})
	}
}
