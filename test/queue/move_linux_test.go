package main

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"
)

func TestAMovedJobsChildrenGetItsNewCores(t *testing.T) {
	cores, logs := allowedCores(), t.TempDir()
	waits := fmt.Sprintf("(nproc; until [ $(nproc) = %d ]; do sleep 0.01; done) & wait", len(cores))
	j := &job{name: "waits", busy: true, args: []string{"env", "-u", "OMP_NUM_THREADS", "-u", "OMP_THREAD_LIMIT", "sh", "-c", waits}}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
			if printed, _ := os.ReadFile(j.log(logs)); string(printed) == "1\n" {
				j.move(cores)
			}
		}
	}()
	if r := j.run(ctx, placement{cores: cores[:1]}, logs); r.err != nil {
		t.Fatal(r.err)
	}
}
