package mirror

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// claim gives an empty store its first head. If another has just done so, it returns that one.
func claim(ctx context.Context, s *store.S3, first head) (*head, error) {
	if err := rollback.CheckNotNested(ctx, s); errors.Is(err, rollback.ErrMismatch) {
		return nil, refusef("%w", err)
	} else if err != nil {
		return nil, err
	}
	occupied := checkEmpty(ctx, s)
	if occupied == nil {
		first.ID = randomID()
		if h, err := replaceHead(ctx, s, nil, first); errors.Is(err, store.ErrNoConditions) {
			return nil, refuseWithoutConditions(s)
		} else if !errors.Is(err, errOvertaken) {
			return h, err
		}
	}
	h, err := readHead(ctx, s)
	if errors.Is(err, errNoHead) && occupied != nil {
		return nil, occupied
	}
	return h, err
}

func randomID() string { return strings.ToLower(rand.Text()[:12]) }

// checkEmpty keeps a mirror's garbage collection away from anyone else's objects.
func checkEmpty(ctx context.Context, s *store.S3) error {
	for o, err := range s.List(ctx, "", "") {
		if err != nil {
			return err
		}
		if isFolder := o.Size == 0 && (o.Key == "" || strings.HasSuffix(o.Key, "/")); isFolder {
			continue
		}
		holds := fmt.Sprintf("other objects, such as %.100q", o.Key)
		if markers, _ := rollback.List(ctx, s); len(markers) > 0 {
			holds = "the cluster " + markers[0].Cluster
		}
		return refusef("%s at %s is no mirror, and holds %s. Nothing there has been changed. A new copy needs an empty bucket or prefix", s.Location(), s.Endpoint(), holds)
	}
	return nil
}

// checkConditions fails if the store takes a PUT whose condition is not met. A late mirror could then undo a promotion.
func checkConditions(ctx context.Context, s *store.S3, h *head) error {
	key := table.NewMirrorKey(h.Serial+1, h.Epoch, "probe")
	if err := s.Put(ctx, key, []byte("first")); err != nil {
		return err
	}
	var looks int
	var failed error
	err := s.Replace(ctx, key, []byte("late"), func([]byte) (keeps bool) {
		if looks++; looks == 1 {
			failed = s.Put(ctx, key, []byte("second"))
		}
		return looks > 1
	})
	lacksThem := errors.Is(err, store.ErrNoConditions)
	if err := errors.Join(err, failed, s.Delete(ctx, []string{key})); err != nil && !lacksThem {
		return err
	}
	if looks == 1 || lacksThem {
		return refuseWithoutConditions(s)
	}
	return nil
}

func refuseWithoutConditions(s *store.S3) error {
	return refusef("%s does not honour If-Match on a PUT, without which a promotion could not be final. Choose another store", s.Endpoint())
}
