package store

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
)

// locate works out where requests go. For an s3:// URL the SDK does that, as it would for any other tool.
func (s *S3) locate(ctx context.Context, u *url.URL, chain aws.Config) error {
	path := strings.Trim(u.Path, "/")
	if u.Scheme == "s3" {
		s.bucket, s.prefix = u.Host, path
	} else {
		s.bucket, s.prefix, _ = strings.Cut(cmp.Or(path, DefaultBucket), "/")
	}
	if s.prefix != "" {
		s.prefix += "/"
	}
	if u.Scheme != "s3" {
		s.useServer(u)
		s.sts.BaseEndpoint = new(s.Endpoint())
		return nil
	}
	roles := sts.NewFromConfig(chain).Options()
	s.sts = sts.Options{BaseEndpoint: roles.BaseEndpoint, EndpointOptions: roles.EndpointOptions}
	sdk := s3.NewFromConfig(chain).Options()
	if sdk.BaseEndpoint == nil || isDirectoryBucket(s.bucket) {
		return s.resolve(ctx, sdk)
	}
	server, err := url.Parse(*sdk.BaseEndpoint)
	if err != nil || server.Host == "" {
		return errors.New("the one in the AWS configuration must look like https://host:port")
	}
	s.useServer(server)
	return nil
}

// useServer names the bucket in the path, which every server understands.
func (s *S3) useServer(u *url.URL) {
	s.endpoint, s.host, s.root = url.URL{Scheme: u.Scheme, Host: u.Host}, u.Host, "/"+s.bucket
}

func (s *S3) resolve(ctx context.Context, sdk s3.Options) error {
	where := s3.EndpointParameters{
		Region: &s.region, Endpoint: sdk.BaseEndpoint, Bucket: &s.bucket,
		UseFIPS:      new(sdk.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack: new(sdk.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
	}
	found, err := sdk.EndpointResolverV2.ResolveEndpoint(ctx, where)
	s.host, s.root = found.URI.Host, strings.TrimSuffix(found.URI.Path, "/")
	if err == nil && !isDirectoryBucket(s.bucket) { // Engines are told of the server alone.
		where.Bucket, s.amazon = nil, true
		found, err = sdk.EndpointResolverV2.ResolveEndpoint(ctx, where)
	}
	s.endpoint = url.URL{Scheme: found.URI.Scheme, Host: found.URI.Host}
	return err
}
