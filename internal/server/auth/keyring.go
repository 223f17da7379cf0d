package auth

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// MaxAge is how long a node trusts its copy of the tokens, and so how long a revoked one
	// can still work, even on a node that is cut off.
	MaxAge       = 5 * time.Second
	refreshEvery = time.Second
	// refreshPause bounds the catalog calls that new and revoked tokens can cause.
	refreshPause = 100 * time.Millisecond
	// refreshWait is how long a request waits for a refresh.
	refreshWait = 2 * time.Second
)

var errCannotCheck = fmt.Errorf("%w: it cannot reach the catalog to check the token", table.ErrUnavailable)

// Catalog is where the tokens are kept.
type Catalog interface {
	TokenChanges(ctx context.Context, known catalog.TokenCursor) (catalog.TokenChanges, error)
	Tokens(ctx context.Context) iter.Seq2[[]byte, error]
	PutToken(ctx context.Context, asker, token catalog.TokenID, record []byte) (catalog.TokenOutcome, error)
	RevokeToken(ctx context.Context, asker catalog.TokenID, name string, only func(hash string) bool) (catalog.TokenOutcome, error)
	PutTokenBatch(ctx context.Context, asker catalog.TokenID, checked catalog.TokenCursor, id string, record []byte) (catalog.TokenOutcome, error)
	RevokeInBatch(ctx context.Context, asker, token catalog.TokenID, names []string) (catalog.TokenOutcome, error)
	YieldToBatch(ctx context.Context, pause time.Duration) error
	ShrinkTokenBatch(ctx context.Context, place string, shrink func(record []byte) (smaller []byte, freed []string)) error
	RevokedSinceStart(ctx context.Context, name string) (hash string, _ error)
	CheckRoom(ctx context.Context) error
	RequireFormat(ctx context.Context, needed table.Format, things string) error
}

// Keyring is an Authorizer that knows the admin token and those made through it, on any node.
// It checks tokens against a copy of them all, which Run keeps fresh.
type Keyring struct {
	// SlowestClock decides whether an expired token may be deleted, so that one clock that runs ahead
	// destroys none. It starts as this node's own clock, and may be replaced before the Keyring is used.
	SlowestClock func(context.Context) time.Time
	// OnRevoked is told the IDOf each token that could read, once it has left the copy before its expiry. For a whole batch
	// it is told the ArrayOf its tokens. It must not block, and may be set before the Keyring is used.
	OnRevoked func(id string)
	// NoteRevocation, if it is set before the Keyring is used, is given the hash of each token that a user has or may have revoked through this node.
	NoteRevocation func(hash string) error
	// AwaitLog must succeed before a new token is acknowledged, and AwaitStamp before a revocation is. They may be set before the Keyring is used.
	AwaitLog, AwaitStamp func(context.Context) error
	// Issuer, if it is set before the Keyring is used, checks the tokens that are JWTs.
	Issuer *Issuer

	admin    AdminToken
	key      markKey
	catalog  Catalog
	changing chan struct{} // a place for each change under way
	batching sync.Mutex

	// loading is held by the one goroutine that may change what follows.
	loading chan struct{}

	mu      sync.RWMutex
	cursor  catalog.TokenCursor
	batches map[batchID]*batch
	grants  map[digest]grant // of single tokens, which are in no batch
	size    int              // of grants
	asked   time.Time        // grants has every change that was made before this
	named   int              // how many tokens of whole batches the last load has told OnRevoked of

	confining atomic.Pointer[map[string]bool] // see ConfiningColumns

	flightMu sync.Mutex
	flight   *flight // the refresh that is running, or else the last one
}

type flight struct {
	asked time.Time // when it starts, which may be still to come
	done  chan struct{}
	err   error
}

// NewKeyring does no I/O. All nodes must have the same key.
func NewKeyring(admin AdminToken, key []byte, c Catalog) *Keyring {
	return &Keyring{
		SlowestClock: ownClock,
		AwaitLog:     func(context.Context) error { return nil },
		AwaitStamp:   func(context.Context) error { return nil },
		admin:        admin, key: key, catalog: c, grants: map[digest]grant{}, batches: map[batchID]*batch{},
		changing: make(chan struct{}, maxChanging), loading: make(chan struct{}, 1),
	}
}

func ownClock(context.Context) time.Time { return time.Now() }

// Run refreshes the copy until ctx ends, so that no request has to wait for that.
func (k *Keyring) Run(ctx context.Context) {
	if k.Issuer != nil {
		go k.Issuer.Run(ctx)
	}
	for ticks := time.Tick(refreshEvery); ; {
		k.refresh()
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

// Authorize implements Authorizer. It answers table.ErrUnavailable if it cannot tell.
func (k *Keyring) Authorize(secret string, right Right, tbl string) error {
	plain := right &^ OwnRows
	if tbl == table.ConsumerGroups && plain != Read {
		_, err := k.Identify(secret)
		return cmp.Or(err, fmt.Errorf("%w: only the nodes change %s", ErrForbidden, tbl))
	}
	if plain == Produce {
		right = Append | right&OwnRows
	} else if (plain == Append || plain == Write) && table.IsManaged(tbl) {
		_, err := k.Identify(secret)
		return cmp.Or(err, fmt.Errorf("%w: %s has a Kafka topic's records, and only that topic's producers write to it", ErrForbidden, tbl))
	}
	if k.admin.Authorize(secret, right, tbl) == nil {
		return nil
	}
	g, err := k.find(secret)
	if err != nil {
		return err
	}
	return g.allows(right, tbl)
}

// Identify implements Authorizer. It answers table.ErrUnavailable if it cannot tell.
func (k *Keyring) Identify(secret string) (Identity, error) {
	if id, err := k.admin.Identify(secret); err == nil {
		return id, nil
	}
	g, err := k.find(secret)
	id := g.identity()
	if err == nil && k.isJWT(secret) {
		id.Issuer = k.Issuer.config.URL
	}
	return id, err
}

func (k *Keyring) isJWT(secret string) bool {
	return k.Issuer != nil && mayBeJWT(secret)
}

// NameOf returns the name that the copy has for a token, valid or not, or nothing. It never waits.
func (k *Keyring) NameOf(secret string) string {
	if _, err := k.admin.Identify(secret); err == nil {
		return FirstTokenName
	} else if k.isJWT(secret) {
		return k.Issuer.nameOf(secret)
	}
	g, _, _ := k.lookUp(hash(secret))
	return g.identity().Name
}

func (k *Keyring) find(secret string) (grant, error) {
	if k.isJWT(secret) {
		return k.Issuer.find(secret)
	} else if !wellFormed(secret) {
		return grant{}, ErrUnauthenticated
	}
	// The lookup's timing can betray only a hash.
	key, now := hash(secret), time.Now()
	g, known, asked := k.lookUp(key)
	// One that is marked may have been made a moment ago, through another node.
	if now.Sub(asked) > MaxAge || !known && k.key.marked(secret) {
		if err := k.awaitCopy(now); err != nil {
			return grant{}, err
		}
		g, known, _ = k.lookUp(key)
	}
	if !known || g.expired(time.Now()) {
		return grant{}, ErrUnauthenticated
	}
	return g, nil
}

func (k *Keyring) lookUp(key digest) (g grant, known bool, asked time.Time) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	if id, _ := addressOf(key); k.batches[id] != nil {
		if i, accepted := k.batches[id].accepts(key); accepted {
			return k.batches[id].grant(i), true, k.asked
		}
	}
	g, known = k.grants[key]
	return g, known, k.asked
}

// idOfHolder returns what the catalog needs to check that a token still exists.
func (k *Keyring) idOfHolder(name string, key digest) catalog.TokenID {
	k.mu.RLock()
	defer k.mu.RUnlock()
	token := catalog.TokenID{Name: name, Hash: hexOf(key)}
	if id, _ := addressOf(key); k.batches[id] != nil {
		token.Batch = k.batches[id].place
	}
	return token
}

func (k *Keyring) eachSingle(visit func(digest, grant)) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	for key, g := range k.grants {
		visit(key, g)
	}
}

func (k *Keyring) state() (asked time.Time, size int) {
	k.mu.RLock()
	defer k.mu.RUnlock()
	return k.asked, k.size
}

// awaitCopy returns once the copy was asked for after t.
func (k *Keyring) awaitCopy(t time.Time) error {
	for timeout := time.After(refreshWait); ; {
		if asked, _ := k.state(); asked.After(t) {
			return nil
		}
		f := k.refresh()
		select {
		case <-f.done:
			if f.err != nil {
				return errCannotCheck
			}
		case <-timeout:
			return errCannotCheck
		}
	}
}

// refresh returns the running refresh, starting one if need be.
func (k *Keyring) refresh() *flight {
	k.flightMu.Lock()
	defer k.flightMu.Unlock()
	next := &flight{asked: time.Now(), done: make(chan struct{})}
	if last := k.flight; last != nil {
		select {
		case <-last.done:
		default:
			return last
		}
		if earliest := last.asked.Add(refreshPause); earliest.After(next.asked) {
			next.asked = earliest
		}
	}
	k.flight = next
	go func() {
		defer close(next.done)
		time.Sleep(time.Until(next.asked))
		next.err = k.load(context.Background(), time.Now()) // each of its reads has a time limit
	}()
	return next
}

// load brings the copy up to date, unless another call has done that since t.
func (k *Keyring) load(ctx context.Context, t time.Time) error {
	select {
	case k.loading <- struct{}{}:
		defer func() { <-k.loading }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if k.asked.After(t) {
		return nil
	}
	asked := time.Now()
	changes, err := k.catalog.TokenChanges(ctx, k.cursor)
	if err != nil {
		return err
	}
	made, size := make(map[digest]grant, len(changes.Made)), 0
	for _, value := range changes.Made {
		r, err := decode(value)
		if err != nil {
			return err
		}
		g := grantOf(&r.Token)
		made[digestOf(r.SHA256)], size = g, size+g.size()
	}
	batches := make(map[batchID]*batch, len(changes.Batches))
	for i, stored := range changes.Batches {
		b, err := decodeBatch(stored)
		if err != nil {
			return err
		}
		batches[b.id()], changes.Batches[i].Record = b, nil // so that they are not all in memory twice
	}
	k.noteConfining(made, batches)

	k.mu.Lock()
	defer k.mu.Unlock()
	k.cursor, k.asked, k.named = changes.Cursor, asked, 0
	k.updateBatches(batches, &changes)
	if changes.Whole {
		for key, g := range k.grants {
			if _, kept := made[key]; !kept {
				k.noteRevoked(key, g)
			}
		}
		k.grants, k.size = made, size
		return nil
	}
	for key, g := range made {
		if _, known := k.grants[key]; !known {
			k.grants[key], k.size = g, k.size+g.size()
		}
	}
	for _, revoked := range changes.Revoked {
		if g, known := k.grants[digestOf(revoked)]; known {
			delete(k.grants, digestOf(revoked))
			k.size -= g.size()
			k.noteRevoked(digestOf(revoked), g)
		} else if !k.endInBatch(digestOf(revoked)) {
			k.noteRevoked(digestOf(revoked), grant{right: Read}) // It has come and gone since the last refresh.
		}
	}
	return nil
}

// noteRevoked leaves out an expired token, whose keys for the store have ended with it.
func (k *Keyring) noteRevoked(key digest, g grant) {
	if k.OnRevoked != nil && g.right.includes(Read) && !g.expired(time.Now()) {
		k.OnRevoked(idOf(key))
	}
}
