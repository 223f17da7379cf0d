package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A directory bucket (S3 Express One Zone) has an address in its zone, and takes only the keys of a
// session. The SDK works out the first, and opens the second. None of this has run on AWS.

const (
	sessionHeader  = "X-Amz-S3session-Token"
	sessionLife    = 5 * time.Minute
	expressService = "s3express"
)

func isDirectoryBucket(name string) bool { return strings.HasSuffix(name, "--x-s3") }

func (s *S3) signInToDirectoryBucket(chain aws.Config) {
	sdk := s3.NewFromConfig(chain, func(o *s3.Options) {
		o.Credentials, o.HTTPClient = s.keys, &http.Client{Transport: s.gateways.byName.transport}
	})
	s.service = expressService
	s.keys = &renewer{life: sessionLife, fetch: func(ctx context.Context) (aws.Credentials, error) {
		session, err := sdk.CreateSession(ctx, &s3.CreateSessionInput{Bucket: &s.bucket})
		if err != nil {
			return aws.Credentials{}, err
		}
		c := session.Credentials
		if c == nil {
			return aws.Credentials{}, errors.New("the directory bucket's session has no keys")
		}
		return aws.Credentials{
			AccessKeyID: aws.ToString(c.AccessKeyId), SecretAccessKey: aws.ToString(c.SecretAccessKey),
			SessionToken: aws.ToString(c.SessionToken), CanExpire: true, Expires: aws.ToTime(c.Expiration),
		}, nil
	}}
}

// CheckAsMain fails for a bucket that can only be a pack store.
func (s *S3) CheckAsMain() error {
	if s.service == expressService {
		return fmt.Errorf("%s is a directory bucket, which lists in no order; give it to --pack-stores, and a general purpose bucket to --store", s.bucket)
	}
	return nil
}
