package store

import (
	"cmp"
	"context"
	"errors"
	"net/url"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/sts"
)

// amazonHost matches S3's own names: regional, global, FIPS and dual-stack ones, a VPC endpoint's, and a directory bucket's. It does
// not match the names that Amazon gives to its customers' machines and load balancers, behind which any store may run.
var amazonHost = regexp.MustCompile(`(^|\.)s3(-fips|-accelerate|-accesspoint(-fips)?|-external-1|-` + amazonRegion + `|express-[a-z0-9-]+)?` +
	`(\.dualstack)?(\.` + amazonRegion + `)?(\.vpce)?\.amazonaws\.(com|com\.cn|eu)\.?$`)

const amazonRegion = `[a-z]{2,4}(-[a-z]+)+-[0-9]+`

func isAmazon(u *url.URL) bool { return amazonHost.MatchString(strings.ToLower(u.Hostname())) }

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
	roles := sts.NewFromConfig(chain).Options()
	s.sts = sts.Options{BaseEndpoint: roles.BaseEndpoint, EndpointOptions: roles.EndpointOptions}
	if u.Scheme != "s3" {
		if s.useServer(u); !s.amazon {
			s.sts = sts.Options{BaseEndpoint: new(s.Endpoint())}
		}
		return nil
	}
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
	s.amazon = isAmazon(u)
}

func (s *S3) resolve(ctx context.Context, sdk s3.Options) error {
	where := s3.EndpointParameters{
		Region: &s.region, Endpoint: sdk.BaseEndpoint, Bucket: &s.bucket,
		UseFIPS:      new(sdk.EndpointOptions.UseFIPSEndpoint == aws.FIPSEndpointStateEnabled),
		UseDualStack: new(sdk.EndpointOptions.UseDualStackEndpoint == aws.DualStackEndpointStateEnabled),
	}
	found, err := sdk.EndpointResolverV2.ResolveEndpoint(ctx, where)
	s.host, s.root = found.URI.Host, strings.TrimSuffix(found.URI.Path, "/")
	s.amazon = isAmazon(&found.URI)
	if err == nil && !isDirectoryBucket(s.bucket) { // Engines are told of the server alone.
		where.Bucket, s.amazon = nil, true
		found, err = sdk.EndpointResolverV2.ResolveEndpoint(ctx, where)
	}
	s.endpoint = url.URL{Scheme: found.URI.Scheme, Host: found.URI.Host}
	return err
}
