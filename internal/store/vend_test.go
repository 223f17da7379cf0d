package store

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// amazonsAnswer is as the reference of STS shows it.
const amazonsAnswer = `<AssumeRoleResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleResult>
<AssumedRoleUser><AssumedRoleId>ARO123EXAMPLE123:turntable-engine</AssumedRoleId></AssumedRoleUser>
<Credentials><AccessKeyId>ASIA%d</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><SessionToken>token</SessionToken>
<Expiration>2019-11-09T13:34:41Z</Expiration></Credentials></AssumeRoleResult></AssumeRoleResponse>`

func vendorAt(t *testing.T, role string, serve http.HandlerFunc) *Vendor {
	server := httptest.NewServer(serve)
	t.Cleanup(server.Close)
	s, err := Open(t.Context(), Config{URL: server.URL + "/freight/north", AccessKey: "a", SecretKey: "s"})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s.Vendor(role)
}

func TestKeysAreAskedForOnceInHalfTheirLife(t *testing.T) {
	const role = "arn:aws:iam::123456789012:role/engines"
	const policy = `{"Version":"2012-10-17","Statement":[` +
		`{"Effect":"Allow","Action":["s3:GetObject"],"Resource":["arn:aws:s3:::freight/north/r/*","arn:aws:s3:::freight/north/w/*"]},` +
		`{"Effect":"Allow","Action":["s3:ListBucket"],"Resource":["arn:aws:s3:::freight"],"Condition":{"StringLike":{"s3:prefix":["north/r/*","north/w/*"]}}},` +
		`{"Effect":"Allow","Action":["s3:PutObject","s3:AbortMultipartUpload","s3:DeleteObject"],"Resource":["arn:aws:s3:::freight/north/w/*"]}]}`
	var asked atomic.Int64
	v := vendorAt(t, role, func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("RoleArn") != role || r.FormValue("Policy") != policy || r.FormValue("DurationSeconds") != "1800" {
			t.Errorf("STS was asked for %v", r.Form)
		}
		fmt.Fprintf(w, amazonsAnswer, asked.Add(1))
	})
	for _, want := range []string{"ASIA1", "ASIA2"} {
		var loads errgroup.Group
		for range 50 {
			loads.Go(func() error {
				keys, err := v.Keys(t.Context(), Access{Read: []string{"r/"}, Write: []string{"w/"}})
				if err == nil && keys.AccessKeyID != want {
					return fmt.Errorf("got the key %s, want %s", keys.AccessKeyID, want)
				}
				return err
			})
		}
		if err := loads.Wait(); err != nil {
			t.Fatal(err)
		}
		name := sessionRequest{policy: policy}.name()
		made, _ := v.made.Get(name)
		made.until = made.until.Add(-KeyLife/2 - time.Second)
		v.made.Add(name, made, 1)
	}
}

func TestOnlyTheBundledStoreMakesKeysWithoutARole(t *testing.T) {
	for _, c := range []struct {
		role, answer string
		status       int
		none         bool // or else it is a failure, and the load should be tried again
	}{
		{"", amazonsAnswer, http.StatusOK, true},
		{"", "<html>", http.StatusOK, true},
		{"", "", http.StatusNotImplemented, true},
		{"", "", http.StatusForbidden, true},
		{"", "", http.StatusServiceUnavailable, true},
		{"", "bundled", http.StatusServiceUnavailable, false},
		{"arn", "", http.StatusForbidden, false},
		{"arn", "", http.StatusOK, false},
	} {
		t.Run(fmt.Sprint(c.role, c.status), func(t *testing.T) {
			t.Parallel()
			keys, err := vendorAt(t, c.role, func(w http.ResponseWriter, _ *http.Request) {
				if c.answer == "bundled" {
					w.Header().Set(BundledHeader, "true")
				}
				w.WriteHeader(c.status)
				io.WriteString(w, c.answer)
			}).Keys(t.Context(), Access{})
			if err == nil || keys.HasKeys() || errors.Is(err, ErrNoKeys) != c.none {
				t.Errorf("got %v, %v", keys, err)
			}
		})
	}
}
