package store_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/store"
)

// This shows only that requests look as Amazon's documents describe them.
func TestADirectoryBucketIsSignedForWithASession(t *testing.T) {
	config := store.Config{URL: "s3://packs--use1-az4--x-s3/ours", Region: "us-east-1", AccessKey: "own", SecretKey: "secret"}
	withoutAWSConfiguration(t)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_ENDPOINT_URL_STS", "http://127.0.0.1:1")
	s, err := store.Open(t.Context(), config)
	if err != nil || s.Endpoint() != "https://packs--use1-az4--x-s3.s3express-use1-az4.us-east-1.amazonaws.com" {
		t.Fatal(s.Endpoint(), err)
	}

	var sessions atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		signature := r.Header.Get("Authorization")
		switch {
		case r.URL.Query().Has("session") && strings.Contains(signature, "=own/"):
			sessions.Add(1)
			fmt.Fprintf(w, `<CreateSessionResult><Credentials><AccessKeyId>lent</AccessKeyId><SecretAccessKey>s</SecretAccessKey>
				<SessionToken>token</SessionToken><Expiration>%s</Expiration></Credentials></CreateSessionResult>`,
				time.Now().Add(5*time.Minute).UTC().Format(time.RFC3339))
		case r.URL.Path != "/packs--use1-az4--x-s3/ours/key", r.Header.Get("X-Amz-S3session-Token") != "token", r.Header.Get("X-Amz-Security-Token") != "",
			!strings.Contains(signature, "=lent/"), !strings.Contains(signature, "/s3express/"):
			t.Errorf("%s %s %v", r.Method, r.URL, r.Header)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ENDPOINT_URL", server.URL)
	if s, err = store.Open(t.Context(), config); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if err := s.Put(t.Context(), "key", nil); err != nil || sessions.Load() != 1 {
			t.Errorf("%v, after %d sessions", err, sessions.Load())
		}
	}
}
