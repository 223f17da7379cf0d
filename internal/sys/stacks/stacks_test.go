package stacks

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// The bubble fails the test if a stack is left at its end.
func TestJobsThatBlockHoldUpNoOthersAndLeaveNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, began := NewPool(3), time.Now()
		var callers sync.WaitGroup
		for range 10 {
			callers.Go(func() {
				for range 4 {
					pool.Run(func() { time.Sleep(time.Second) })
				}
			})
		}
		time.AfterFunc(2500*time.Millisecond, pool.Close)
		if callers.Wait(); time.Since(began) != 4*time.Second {
			t.Errorf("four jobs of a second took %v", time.Since(began))
		}
	})
}
