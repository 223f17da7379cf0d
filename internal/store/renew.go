package store

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
)

// The SDK's cache renews keys in the request that finds them due, and fails that request if their source
// is down, although the old keys still work. So keys are renewed here, in the background and half way through
// their life. Only the store decides that they have expired, since our clock need not agree with its own.

const (
	// Keys are renewed no sooner than this after the last try, or at once if the store has refused them. That happens once in leastRenewalGap at most.
	renewalGap, leastRenewalGap = 3 * time.Second, 500 * time.Millisecond
	// chainKeysLife is the least that STS gives keys. Counting on no more makes up for a slow clock.
	chainKeysLife = 15 * time.Minute
	renewalWait   = 30 * time.Second
)

// renewer is a cache of one set of keys.
type renewer struct {
	fetch func(context.Context) (aws.Credentials, error)
	life  time.Duration // the longest that keys which expire are counted on

	mu       sync.Mutex
	keys     aws.Credentials
	err      error // of the last try
	due      time.Time
	replaced time.Time     // when a refusal last led to a try
	renewing chan struct{} // is closed when the try that is under way ends, or is nil
}

// Retrieve implements aws.CredentialsProvider. It waits only if there are no keys yet.
func (r *renewer) Retrieve(ctx context.Context) (aws.Credentials, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.keys.HasKeys() {
		err := r.await(ctx)
		return r.keys, err
	}
	if r.keys.CanExpire && time.Now().After(r.due) {
		r.begin()
	}
	return r.keys, nil
}

// replace reports whether there are other keys than some that the store has refused. It waits for them if need be.
func (r *renewer) replace(ctx context.Context, refused aws.Credentials) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	same := func() bool {
		return r.keys.AccessKeyID == refused.AccessKeyID && r.keys.SessionToken == refused.SessionToken
	}
	if same() && (r.renewing != nil || time.Since(r.replaced) >= leastRenewalGap) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout) // The renewal goes on, for later requests.
		defer cancel()
		_ = r.await(ctx) // It logs its own error.
		r.replaced = time.Now()
	}
	return !same()
}

// await lets go of r.mu until a try has ended.
func (r *renewer) await(ctx context.Context) error {
	done := r.begin()
	r.mu.Unlock()
	select {
	case <-done:
		r.mu.Lock()
		return r.err
	case <-ctx.Done():
		r.mu.Lock()
		return ctx.Err()
	}
}

// begin starts a try, unless one is under way. It is called with r.mu held.
func (r *renewer) begin() <-chan struct{} {
	if r.renewing == nil {
		r.renewing = make(chan struct{})
		go r.try()
	}
	return r.renewing
}

func (r *renewer) try() {
	ctx, cancel := context.WithTimeout(context.Background(), renewalWait)
	defer cancel()
	keys, err := r.fetch(ctx)
	r.mu.Lock()
	defer r.mu.Unlock()
	next := renewalGap
	if err == nil {
		r.keys, next = keys, max(next, min(time.Until(keys.Expires), r.life)/2)
	} else if r.err == nil && r.keys.HasKeys() {
		slog.Warn("cannot renew the keys for the store, and goes on with the old ones", "expiry", r.keys.Expires, "error", err)
	}
	close(r.renewing)
	r.renewing, r.err, r.due = nil, err, time.Now().Add(next)
}

// chainKeys reads the AWS configuration anew for each try. That finds keys which another
// program has rewritten in ~/.aws, and lets no try wait for an earlier one that hangs.
func chainKeys(first aws.Config) *renewer {
	return &renewer{life: chainKeysLife, fetch: func(ctx context.Context) (aws.Credentials, error) {
		chain, err := config.LoadDefaultConfig(ctx)
		if err != nil {
			return aws.Credentials{}, err
		}
		if isInstanceRole(chain) && !isInstanceRole(first) {
			return aws.Credentials{}, errors.New("the AWS configuration no longer has any keys")
		}
		return chain.Credentials.Retrieve(ctx)
	}}
}

// isInstanceRole reports whether a chain has come to its last resort, EC2's metadata service.
func isInstanceRole(chain aws.Config) bool {
	return aws.IsCredentialsProvider(chain.Credentials, (*ec2rolecreds.Provider)(nil))
}

// mayBeForOldKeys reports whether temporary keys may have expired, or been revoked. An answer to HEAD has no code to tell.
func (r *refusal) mayBeForOldKeys() bool {
	if r.keys.SessionToken == "" {
		return false
	}
	switch r.Code {
	case "ExpiredToken", "InvalidToken", "TokenRefreshRequired":
		return true
	case "":
		return r.Status == http.StatusBadRequest || r.Status == http.StatusForbidden
	}
	return r.Status == http.StatusForbidden
}

// hasNewerKeys reports whether a request that was refused for its keys can now be signed with others.
func (s *S3) hasNewerKeys(ctx context.Context, refused *refusal) bool {
	keys, renews := s.keys.(*renewer)
	return renews && refused.mayBeForOldKeys() && keys.replace(ctx, refused.keys)
}
