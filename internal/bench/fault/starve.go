package fault

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
)

// A starved part is frozen and woken in turn, in slices as short as those of a host that runs other machines.
const starvedFrozen, starvedAwake = 20 * time.Millisecond, 10 * time.Millisecond

func (s *strike) starve(parts []string) error {
	s.Victims = append(s.Victims, parts...)
	for _, p := range s.cluster.Info().Processes {
		if slices.Contains(parts, p.Name) {
			s.starveProcess(p)
		}
	}
	return nil
}

func (s *strike) starveProcess(p up.Process) {
	ctx, stop := context.WithCancel(context.Background())
	var cycling sync.WaitGroup
	var err error
	cycling.Go(func() {
		for err == nil && ctx.Err() == nil {
			err = syscall.Kill(p.PID, syscall.SIGSTOP)
			time.Sleep(starvedFrozen)
			err = errors.Join(err, syscall.Kill(p.PID, syscall.SIGCONT))
			time.Sleep(starvedAwake)
		}
	})
	s.undo = append(s.undo, func() error {
		stop()
		cycling.Wait()
		return err
	})
}
