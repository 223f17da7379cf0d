package store

import (
	"errors"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// distant is a store that is swapped for an old one at some moment. A check's answer comes from whichever is there as it begins.
type distant struct {
	vouching
	swapped atomic.Bool
	checks  atomic.Int64
}

func newDistant(t *testing.T, checkTakes time.Duration) *distant {
	d := &distant{}
	d.check = func() error {
		d.checks.Add(1)
		swapped := d.swapped.Load()
		if time.Sleep(checkTakes); swapped {
			return ErrWrongStore
		}
		return nil
	}
	t.Cleanup(func() { time.Sleep(time.Minute) })
	return d
}

func (d *distant) upload(t *testing.T, takes time.Duration) (extra time.Duration, _ error) {
	time.Sleep(takes)
	answered := time.Now()
	err := d.askInstead(t.Context())
	return time.Since(answered), err
}

func TestAnUploadDoesNotWaitForEarlierChecks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const checkTakes = 40 * time.Millisecond
		d := newDistant(t, checkTakes)
		var all sync.WaitGroup
		for takes := time.Duration(0); takes < 400*time.Millisecond; takes += 3 * time.Millisecond {
			all.Go(func() {
				if extra, err := d.upload(t, takes); err != nil || extra < checkTakes || extra > checkTakes+checkGap {
					t.Errorf("an upload of %v waited %v more: %v", takes, extra, err)
				}
			})
		}
		all.Wait()
		before := d.checks.Load()
		if time.Sleep(time.Minute); d.checks.Load() != before {
			t.Error("an idle client goes on checking")
		}
	})
}

func TestNoUploadCountsIfTheStoreGoesBackBeforeItsAnswer(t *testing.T) {
	for _, checkTakes := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 70 * time.Millisecond, time.Second} {
		for at := time.Duration(0); at < 60*time.Millisecond; at += 3 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) {
				d := newDistant(t, checkTakes)
				time.AfterFunc(at, func() { d.swapped.Store(true) })
				go func() { _, _ = d.upload(t, at-time.Millisecond) }() // Its check may pass after the next upload's answer.
				if _, err := d.upload(t, 60*time.Millisecond); !errors.Is(err, ErrWrongStore) {
					t.Errorf("with checks of %v and a swap after %v, the upload gave %v", checkTakes, at, err)
				}
			})
		}
	}
}

func TestUploadsShareChecks(t *testing.T) {
	for _, checkTakes := range []time.Duration{3 * time.Millisecond, 40 * time.Millisecond, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			d := newDistant(t, checkTakes)
			var all sync.WaitGroup
			for range 1000 {
				all.Go(func() {
					if _, err := d.upload(t, 50*time.Millisecond); err != nil {
						t.Error(err)
					}
				})
				time.Sleep(time.Millisecond)
			}
			if all.Wait(); d.checks.Load() > 350 {
				t.Errorf("1,000 uploads in a second took %d checks of %v", d.checks.Load(), checkTakes)
			}
		})
	}
}

func TestAmazonIsKnownByItsOwnNamesOnly(t *testing.T) {
	for host, want := range map[string]bool{
		"s3.amazonaws.com": true, "S3.eu-west-2.amazonaws.com:443": true, "b.s3.us-gov-west-1.amazonaws.com": true, "s3-us-west-2.amazonaws.com": true,
		"s3-fips.dualstack.us-east-1.amazonaws.com": true, "s3.cn-north-1.amazonaws.com.cn": true,
		"bucket.vpce-1a2b3c4d-5e6f.s3.us-east-1.vpce.amazonaws.com":    true,
		"b--use1-az4--x-s3.s3express-use1-az4.us-east-1.amazonaws.com": true,
		"s3-123456.us-east-1.elb.amazonaws.com":                        false, "ec2-1-2-3-4.compute-1.amazonaws.com": false,
		"s3.amazonaws.com.example.test": false, "mys3.amazonaws.com": false, "s3.example.test": false, "127.0.0.1:9000": false,
	} {
		if isAmazon(&url.URL{Host: host}) != want {
			t.Errorf("%s: want %v", host, want)
		}
	}
}

func TestOnlyALaterHeadThatFindsItsObjectAnswersAnEarlierOne(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		first, second       time.Duration // the second is sent 10 ms after the first
		firstErr, secondErr error
		want                [2]time.Duration
	}{
		{90 * ms, 20 * ms, nil, nil, [2]time.Duration{30 * ms, 20 * ms}},
		{20 * ms, 90 * ms, nil, ErrNotFound, [2]time.Duration{20 * ms, 90 * ms}},
		{90 * ms, 20 * ms, nil, ErrNotFound, [2]time.Duration{90 * ms, 20 * ms}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var s sightings
			ask := func(takes time.Duration, answer error, want time.Duration) {
				began := time.Now()
				err := s.look(t.Context(), "key", func() error { time.Sleep(takes); return answer })
				if !errors.Is(err, answer) || time.Since(began) != want {
					t.Errorf("%+v: got %v after %v", c, err, time.Since(began))
				}
			}
			go ask(c.first, c.firstErr, c.want[0])
			time.Sleep(10 * ms)
			ask(c.second, c.secondErr, c.want[1])
			time.Sleep(time.Second)
			if synctest.Wait(); len(s.asking) != 0 {
				t.Error("a key is kept")
			}
		})
	}
}
