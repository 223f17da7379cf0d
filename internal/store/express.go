package store

import (
	"context"
	"fmt"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A directory bucket (S3 Express One Zone) has an address in its zone, and takes only the keys of a
// session. The SDK works out the first, and opens and renews the second. None of this has run on AWS.

const sessionHeader = "X-Amz-S3session-Token"

func isDirectoryBucket(name string) bool { return strings.HasSuffix(name, "--x-s3") }

func (s *S3) signInToDirectoryBucket(ctx context.Context, chain aws.Config) error {
	chain.Region, chain.Credentials = s.region, s.keys
	sdk := s3.NewFromConfig(chain).Options()
	endpoint, err := sdk.EndpointResolverV2.ResolveEndpoint(ctx, s3.EndpointParameters{Bucket: &s.bucket, Region: &s.region, Endpoint: chain.BaseEndpoint})
	if err != nil {
		return fmt.Errorf("the directory bucket's endpoint: %w", err)
	}
	s.endpoint = url.URL{Scheme: endpoint.URI.Scheme, Host: endpoint.URI.Host}
	s.host, s.root, s.service = endpoint.URI.Host, strings.TrimSuffix(endpoint.URI.Path, "/"), "s3express"
	s.keys = aws.CredentialsProviderFunc(func(ctx context.Context) (aws.Credentials, error) {
		return sdk.ExpressCredentials.Retrieve(ctx, s.bucket)
	})
	return nil
}
