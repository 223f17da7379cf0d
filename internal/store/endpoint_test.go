package store_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/store"
)

// Open sends no request, so nothing here reaches these addresses.
func TestAmazonsEndpointFollowsTheAWSConfiguration(t *testing.T) {
	for _, c := range []struct{ region, variable, want string }{
		{"us-east-1", "", "https://s3.us-east-1.amazonaws.com"},
		{"cn-north-1", "", "https://s3.cn-north-1.amazonaws.com.cn"},
		{"us-gov-west-1", "AWS_USE_FIPS_ENDPOINT", "https://s3-fips.us-gov-west-1.amazonaws.com"},
		{"eu-west-1", "AWS_USE_DUALSTACK_ENDPOINT", "https://s3.dualstack.eu-west-1.amazonaws.com"},
	} {
		t.Run(c.region, func(t *testing.T) {
			if withoutAWSConfiguration(t); c.variable != "" {
				t.Setenv(c.variable, "true")
			}
			t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
			t.Setenv("AWS_ENDPOINT_URL_STS", "http://127.0.0.1:1")
			s, err := store.Open(t.Context(), store.Config{URL: "s3://freight", Region: c.region})
			if err != nil {
				t.Fatal(err)
			}
			if s.Endpoint() != c.want {
				t.Errorf("got %s", s.Endpoint())
			}
		})
	}
}

func TestAMistakeInTheEncryptionIsRefused(t *testing.T) {
	withoutAWSConfiguration(t)
	for _, query := range []string{"sse=kms", "kms-key=k", "sse=AES256&kms-key=k", "see=aws:kms", "sse=%"} {
		if _, err := store.Open(t.Context(), store.Config{URL: "http://127.0.0.1:1/b?" + query}); err == nil {
			t.Errorf("%s is taken", query)
		}
	}
}
