package auth

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// maxCopySize bounds a node's copy of single tokens, but for those made since its last refresh. It has
	// room for about 240,000 depots.
	maxCopySize = 40 << 20
	// maxChanging keeps a rush of new tokens from filling the catalog's queue ahead of swaps.
	maxChanging = 16
	sweepEvery  = 5 * time.Second
	// A change that others overtake is tried again for so long, after a pause of up to contendedPause.
	contendedWait, contendedPause = 5 * time.Second, 10 * time.Millisecond
)

var (
	// ErrNoSuchToken means that no token has the name.
	ErrNoSuchToken = errors.New("no such token")
	// ErrTokenExists means that one has.
	ErrTokenExists = errors.New("a token with this name exists")

	errDamaged = fmt.Errorf("%w: the catalog holds a token that is damaged, or in a form that this build does not know", table.ErrUnavailable)
	errTooMany = table.Invalidf("the cluster has too many tokens: revoke some, make them in larger arrays, or let several clients share one")

	tokenName    = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	producerName = regexp.MustCompile(`^[ -~]{1,128}$`)
)

// Token describes a token. It does not hold the token's secret.
type Token struct {
	Name     string      `json:"name"`
	Right    Right       `json:"right"`
	Tables   []string    `json:"tables,omitempty"`   // none means all
	Producer string      `json:"producer,omitempty"` // none means any
	Created  time.Time   `json:"created"`
	Expires  time.Time   `json:"expires_at,omitzero"` // zero means never
	MadeBy   string      `json:"made_by,omitempty"`   // the name of the token that asked for it; empty if that was not recorded
	Quota    Quota       `json:"quota,omitzero"`
	Where    table.Where `json:"where,omitzero"`
	makers   makers
}

// Quota limits what a token may write to the whole cluster. The zero value is no limit.
type Quota struct {
	BytesPerSecond int64 `json:"bytes_per_second"`
}

func (t *Token) validate() error {
	switch {
	case !tokenName.MatchString(t.Name):
		return table.Invalidf("a token's name must be 1 to 63 letters, digits, dots, dashes or underscores")
	case t.Name == FirstTokenName:
		return table.Invalidf("the name %s stands for the token that is derived from the secret: choose another", FirstTokenName)
	case t.Right == 0:
		return table.Invalidf("a token needs a right: read, append, write or admin")
	case t.Tables != nil && len(t.Tables) == 0:
		return table.Invalidf("tables is empty: name some, or leave it out to allow all")
	case !t.Expires.IsZero() && !t.Expires.After(time.Now()):
		return table.Invalidf("expires_at has passed already: the time is %s", time.Now().UTC().Format(time.RFC3339))
	case t.Producer != "" && !isProducer(t.Producer):
		return table.Invalidf("a producer must be 1 to 128 printable ASCII characters, with no space at either end")
	}
	for _, name := range t.Tables {
		if err := table.CheckName(name); err != nil {
			return err
		}
	}
	if t.Where != (table.Where{}) {
		return t.Where.Check()
	}
	return nil
}

// isProducer refuses spaces at either end, which a header's value loses, so that such a producer could never be sent.
func isProducer(name string) bool {
	return producerName.MatchString(name) && name[0] != ' ' && name[len(name)-1] != ' '
}

// record is what the catalog holds of a token.
type record struct {
	Token
	SHA256 string `json:"sha256"`
	Makers makers `json:"makers,omitempty"`
}

func decode(value []byte) (r record, err error) {
	if err := json.Unmarshal(value, &r); err != nil {
		return r, errDamaged
	}
	r.makers = r.Makers
	return r, nil
}

func hexOf(d digest) string { return hex.EncodeToString(d[:]) }

// digestOf returns the hash of no secret if it is given a damaged one.
func digestOf(digits string) (d digest) {
	b, _ := hex.DecodeString(digits)
	copy(d[:], b)
	return d
}

// fillIn checks a new token, and adds when and by whom it is made.
func (k *Keyring) fillIn(by string, t *Token) error {
	if err := t.validate(); err != nil {
		return err
	}
	for i, name := range t.Tables {
		t.Tables[i] = table.CanonicalName(name)
	}
	holder, err := k.Identify(by)
	if err != nil {
		return err
	}
	if holder.Issuer != "" {
		return fmt.Errorf("%w: a JWT can make no token, since that would outlast it", ErrForbidden)
	}
	t.MadeBy, t.Created = holder.TokenName(), time.Now().UTC().Truncate(time.Second)
	t.makers, err = k.makersOfNew(by, holder)
	return err
}

// checkFormat refuses tokens that a node of the cluster would take for wider ones. The format never falls, not even in a restore.
func (k *Keyring) checkFormat(ctx context.Context, tokens ...*Token) error {
	if !slices.ContainsFunc(tokens, func(t *Token) bool { return !t.Where.IsZero() }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, MaxAge)
	defer cancel()
	return k.catalog.RequireFormat(ctx, table.FormatWhere, "tokens with where")
}

// Create stores t, with the time filled in, and returns its secret, which no one can learn later.
func (k *Keyring) Create(ctx context.Context, by string, t *Token) (secret string, err error) {
	if err := k.fillIn(by, t); err != nil {
		return "", err
	}
	if err := k.checkFormat(ctx, t); err != nil {
		return "", err
	}
	secret = k.key.newSecret()
	id := catalog.TokenID{Name: t.Name, Hash: hexOf(hash(secret))}
	value, err := json.Marshal(record{*t, id.Hash, t.makers})
	if err != nil {
		return "", err
	}
	if _, size := k.state(); size+grantOf(t).size() > maxCopySize {
		return "", errTooMany
	}
	taken := &nameTaken{t.Name}
	err = k.change(ctx, by, taken, func(asker catalog.TokenID) (catalog.TokenOutcome, error) {
		checked, outcome, err := k.freeNames(ctx, asker, []string{t.Name}, false, taken)
		if err != nil || outcome != catalog.TokenChanged {
			return outcome, err
		}
		id.FreeUntil = checked.Page
		outcome, err = k.catalog.PutToken(ctx, asker, id, value)
		if outcome != catalog.TokenNameRefused || k.load(ctx, time.Now()) != nil {
			return outcome, err
		}
		// The name is free if its token has expired, whether or not the sweep has come by.
		if _, err := k.catalog.RevokeToken(ctx, asker, t.Name, k.expiredBy(k.SlowestClock(ctx))); err != nil {
			return 0, err
		}
		return k.catalog.PutToken(ctx, asker, id, value)
	})
	if err = k.acknowledge(ctx, err); err != nil {
		return "", err
	}
	return secret, nil
}

// acknowledge waits until new tokens would outlive the catalog, unless making them has failed.
func (k *Keyring) acknowledge(ctx context.Context, failure error) error {
	if failure != nil {
		return failure
	}
	if err := k.AwaitLog(ctx); err != nil {
		return fmt.Errorf("%w, so revoke the token and make it again", err)
	}
	return nil
}

// ErrNotNoted means that only the catalog knows of a revocation, which is therefore in force but not yet safe.
var ErrNotNoted = errors.New("the catalog has taken the revocation, but the store could not be told, so the token is back if the catalog " +
	"goes back or is restored. List the tokens once the store answers, and revoke it again if it is there")

// Revoke removes a token. Within MaxAge no node accepts it, even after ErrNotNoted.
func (k *Keyring) Revoke(ctx context.Context, by, name string) error {
	return k.revoke(ctx, by, name, func(string) bool { return true })
}

// revoke takes a token for absent unless only accepts its hash.
func (k *Keyring) revoke(ctx context.Context, by, name string, only func(hash string) bool) error {
	expired, revoked := false, ""
	err := k.change(ctx, by, ErrNoSuchToken, func(asker catalog.TokenID) (catalog.TokenOutcome, error) {
		return k.removeByName(ctx, asker, name, func(hash string) bool {
			if !only(hash) {
				return false
			}
			expired, revoked = k.expiredBy(time.Now())(hash), hash
			return true // By the other nodes' clocks it may still be valid.
		})
	})
	return k.secure(ctx, revoked, expired, err)
}

// secure follows the revocation of a hash, which has ended with err, and makes it outlive the catalog.
func (k *Keyring) secure(ctx context.Context, revoked string, expired bool, err error) error {
	var unnoted error
	if k.NoteRevocation != nil && revoked != "" && (err == nil || errors.Is(err, table.ErrOutcomeUnknown)) {
		unnoted = k.NoteRevocation(revoked)
	}
	if err == nil && expired {
		return ErrNoSuchToken
	}
	if err == nil {
		ctx, cancel := context.WithTimeout(ctx, refreshWait)
		defer cancel()
		// So this node follows at once, or failing that within MaxAge.
		if failure := k.load(ctx, time.Now()); errors.Is(failure, catalog.ErrReplaced) {
			return fmt.Errorf("%w, because the catalog has gone back meanwhile: revoke the token again", table.ErrOutcomeUnknown)
		}
	}
	if err == nil && unnoted == nil {
		unnoted = k.AwaitStamp(ctx)
	}
	if err == nil && unnoted != nil {
		return fmt.Errorf("%w: %v", ErrNotNoted, unnoted) //nolint:errorlint // the cause must not decide the status
	}
	return err
}

func (k *Keyring) expiredBy(now time.Time) func(hash string) bool {
	return func(hash string) bool {
		g, _, _ := k.lookUp(digestOf(hash))
		return g.expired(now)
	}
}

// Sweep takes expired tokens out of the catalog until ctx ends, whenever that is this node's job.
// That frees their room. Every node refuses the tokens themselves by its own clock.
func (k *Keyring) Sweep(ctx context.Context, isMyJob func() bool) {
	for ticks := time.Tick(sweepEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		if !isMyJob() || !k.sweepDue(time.Now()) {
			continue
		}
		now := k.SlowestClock(ctx)
		for _, name := range k.expiredNames(now) {
			if _, err := k.catalog.RevokeToken(ctx, catalog.TokenID{}, name, k.expiredBy(now)); err != nil {
				break // until the next sweep
			}
		}
		for _, b := range k.endedBatches(now) {
			if _, err := k.removeBatch(ctx, b); err != nil {
				break
			}
		}
		k.shrinkBatches(ctx, now)
	}
}

func (k *Keyring) sweepDue(now time.Time) bool {
	all, _ := k.allBatches()
	return len(k.expiredNames(now)) > 0 || slices.ContainsFunc(all, func(b *batch) bool { return b.ended(now) || b.worthShrinking(now) })
}

func (k *Keyring) expiredNames(now time.Time) (names []string) {
	k.eachSingle(func(_ digest, g grant) {
		if g.expired(now) {
			names = append(names, g.name())
		}
	})
	return names
}

// change runs apply on behalf of the secret by. The catalog checks the asker in the transaction
// that makes the change, so a revoked admin cannot use a copy's last seconds to make a successor.
func (k *Keyring) change(ctx context.Context, by string, nameRefused error, apply func(asker catalog.TokenID) (catalog.TokenOutcome, error)) error {
	select {
	case k.changing <- struct{}{}:
		defer func() { <-k.changing }()
	case <-time.After(MaxAge):
		return fmt.Errorf("%w: too many tokens are being changed at once", table.ErrBusy)
	case <-ctx.Done():
		return ctx.Err()
	}
	// A node that is cut off can then say that nothing was changed.
	if err := k.awaitCopy(time.Now().Add(-MaxAge)); err != nil {
		return err
	}
	var asker catalog.TokenID
	if holder, err := k.Identify(by); err != nil {
		return err
	} else if holder.Name != "" && holder.Issuer == "" {
		asker = k.idOfHolder(holder.Name, hash(by))
	}
	until := time.Now().Add(contendedWait)
	outcome, err := apply(asker)
	for ; err == nil && outcome == catalog.TokenCopyOld && time.Now().Before(until); outcome, err = apply(asker) {
		if time.Sleep(rand.N(contendedPause)); k.load(ctx, time.Now()) != nil {
			return errCannotCheck
		}
	}
	switch {
	case errors.Is(err, table.ErrNoRoom):
		return err
	case err != nil:
		return fmt.Errorf("%w, so list the tokens to see: %w", table.ErrOutcomeUnknown, err)
	case outcome == catalog.TokenNameRefused:
		return nameRefused
	case outcome == catalog.TokenAskerRevoked:
		return ErrUnauthenticated
	case outcome == catalog.TokenOvertaken:
		return table.ErrOvertaken
	case outcome == catalog.TokenTooLate:
		return table.ErrTooLate
	case outcome == catalog.TokenContended, outcome == catalog.TokenCopyOld:
		return fmt.Errorf("%w: others keep changing the tokens", table.ErrBusy)
	}
	return nil
}
