package store

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/aws/aws-sdk-go-v2/aws"
)

func TestKeysThatAreRefusedJustAfterTheyCameAreReplacedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fetched := 0
		r := &renewer{fetch: func(context.Context) (aws.Credentials, error) {
			fetched++
			return aws.Credentials{AccessKeyID: fmt.Sprint(fetched), SecretAccessKey: "s"}, nil
		}}
		for _, want := range []bool{true, false} {
			if keys, err := r.Retrieve(t.Context()); err != nil || r.replace(t.Context(), keys) != want {
				t.Fatalf("key %s: want replaced to be %v; %v", keys.AccessKeyID, want, err)
			}
		}
	})
}
