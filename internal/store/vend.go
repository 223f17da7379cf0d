package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/arn"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/sts"
	"github.com/aws/aws-sdk-go-v2/service/sts/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/singleflight"

	"github.com/turntable-db/turntable/internal/sys/lru"
)

const (
	// KeyLife is how long vended keys work, and so how long they can outlive their token on a store other than the bundled one.
	// They are handed out for the first half of it, which leaves the second to an engine that never renews them.
	KeyLife = 30 * time.Minute
	// BundledHeader is in each of the bundled store's answers to STS's requests, its refusals too.
	BundledHeader = "Turntable-Makes-Keys"

	// A store that makes no keys is asked again after askAgain, and one that failed to after failAgain.
	askAgain, failAgain = time.Minute, time.Second
	stsTimeout          = 5 * time.Second
	cachedKeyBytes      = 8 << 20
)

// ErrNoKeys means that this store makes no keys for others.
var ErrNoKeys = errors.New("the store makes no temporary keys")

// Vendor makes short-lived keys that have only a part of a node's rights, by STS's AssumeRole with a
// session policy. The bundled store answers that request too. It has not been run against Amazon's STS.
type Vendor struct {
	store  *S3
	role   string
	sts    *sts.Client
	asking singleflight.Group
	made   *lru.Cache[string, vended] // by sessionRequest

	mu      sync.Mutex
	untold  []revocation  // oldest first
	revoked chan struct{} // wakes Run
}

type vended struct {
	keys  aws.Credentials
	err   error
	until time.Time // by our own clock, which need not agree with the store's
}

// Vendor returns a Vendor that assumes a role, given by its ARN. Without one, only the bundled store makes keys.
func (s *S3) Vendor(role string) *Vendor {
	endpoint := s.sts.BaseEndpoint
	if role == "" {
		endpoint = new(s.Endpoint())
	}
	return &Vendor{
		store: s, role: role, made: lru.New[string, vended](lru.Config{Bytes: cachedKeyBytes}), revoked: make(chan struct{}, 1),
		sts: sts.New(sts.Options{
			Region: s.region, BaseEndpoint: endpoint, EndpointOptions: s.sts.EndpointOptions, HTTPClient: &http.Client{Transport: s.gateways.byName.transport},
			RetryMaxAttempts: 1, // The engine tries its load again. SeaweedFS answers 503 for good, which must not take seconds.
			Credentials: aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
				return s.credentials(ctx, s.fallenBack.Load())
			}),
		}),
	}
}

// Keys returns keys that have the access and no more, and that work for at least half of KeyLife, or until the token expires.
func (v *Vendor) Keys(ctx context.Context, access Access) (aws.Credentials, error) {
	if v.role == "" && v.store.amazon {
		return aws.Credentials{}, ErrNoKeys
	}
	document, err := v.sessionPolicy(access)
	if err != nil {
		return aws.Credentials{}, err
	}
	asked := sessionRequest{policy: string(document)}
	if v.role == "" { // Only the bundled store can revoke keys, or end them within 15 minutes. With a role, like tokens share theirs.
		asked.holder, asked.array, asked.until = access.Holder, access.Array, access.Until
	}
	name := asked.name()
	answer := v.asking.DoChan(name, func() (any, error) {
		made, ok := v.made.Get(name)
		if !ok || time.Now().After(made.until) {
			made = v.assumeRole(context.WithoutCancel(ctx), asked) // Others may be waiting for it.
			v.made.Add(name, made, int64(len(name)+len(made.keys.SessionToken)))
		}
		return made.keys, made.err
	})
	select {
	case a := <-answer:
		return a.Val.(aws.Credentials), a.Err
	case <-ctx.Done():
		return aws.Credentials{}, ctx.Err()
	}
}

// sessionPolicy names the bucket in the role's partition, such as aws-cn, since no role reaches into another.
func (v *Vendor) sessionPolicy(access Access) ([]byte, error) {
	role, _ := arn.Parse(v.role) // Other stores may take any text for a role.
	bucket := arn.ARN{Partition: "aws", Service: "s3", Resource: v.store.bucket}
	if strings.HasPrefix(role.Partition, "aws") { // MinIO's roles are in arn:minio, and its buckets in arn:aws.
		bucket.Partition = role.Partition
	}
	policy := access.policyFor(bucket.String(), v.store.prefix)
	var statements []any
	for _, statement := range policy.Statement {
		statements = append(statements, statement)
	}
	if v.store.amazon || v.store.encryption.usesKMS() {
		statements = append(statements, kmsStatement(access))
	}
	return json.Marshal(struct {
		Version   string
		Statement []any
	}{policy.Version, statements})
}

// sessionRequest is what STS is asked for. All but the policy may be zero.
type sessionRequest struct {
	policy, holder, array string
	until                 time.Time
}

// name is the same for requests that can share their keys. A JWT's renewal has the same holder, and a later end.
func (q sessionRequest) name() string {
	return fmt.Sprint(q.policy, q.holder, " ", q.until.UnixMicro())
}

func (q sessionRequest) input(role string) *sts.AssumeRoleInput {
	life := KeyLife
	if !q.until.IsZero() {
		const rounding = 2 * time.Second // The seconds are rounded down here, and the end in the store.
		life = min(life, max(min(time.Until(q.until), life), 0)+rounding)
	}
	input := &sts.AssumeRoleInput{
		RoleArn: new(cmp.Or(role, "arn:aws:iam::turntable:role/engine")), RoleSessionName: new(cmp.Or(q.holder, "turntable-engine")),
		Policy: &q.policy, DurationSeconds: new(int32(life.Seconds())),
	}
	if q.array != "" {
		input.SourceIdentity = &q.array
	}
	return input
}

func (v *Vendor) assumeRole(ctx context.Context, q sessionRequest) vended {
	ctx, cancel := WithTimeout(ctx, v.store, stsTimeout)
	defer cancel()
	asked := time.Now()
	answer, err := v.sts.AssumeRole(ctx, q.input(v.role))
	if v.role == "" && fromAnotherStore(answer, err) {
		return vended{err: ErrNoKeys, until: asked.Add(askAgain)}
	}
	if _, ok := errors.AsType[*types.PackedPolicyTooLargeException](err); ok {
		err = fmt.Errorf("%w; under EKS Pod Identity, disable the session tags of the nodes' association", err)
	}
	if err == nil && answer.Credentials == nil {
		err = errors.New("the answer has none")
	}
	if err != nil {
		return vended{err: fmt.Errorf("asking STS for keys: %w", err), until: time.Now().Add(failAgain)}
	}
	c := answer.Credentials
	return vended{until: asked.Add(KeyLife / 2), keys: aws.Credentials{
		AccessKeyID: aws.ToString(c.AccessKeyId), SecretAccessKey: aws.ToString(c.SecretAccessKey),
		SessionToken: aws.ToString(c.SessionToken), Expires: aws.ToTime(c.Expiration),
	}}
}

// fromAnotherStore reports whether a store answered, and was not the bundled one. Its keys are not
// taken unless an operator has named a role: if it ignores session policies, they have all of a node's rights.
func fromAnotherStore(answer *sts.AssumeRoleOutput, err error) bool {
	var response *smithyhttp.Response
	if refused, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		response = refused.Response
	} else if err == nil {
		response, _ = middleware.GetRawResponse(answer.ResultMetadata).(*smithyhttp.Response)
	}
	return response != nil && response.StatusCode != 0 && response.Header.Get(BundledHeader) == ""
}
