// Command storefront measures two choices: which HTTP front the bundled store gets, and which
// S3 client talks to it. It is its own module so that the losers stay out of our go.mod.
//
//	storefront ours|versity PORT DIR
//	storefront load-ours|load-sdk PORT SERVER_PID
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	_ "net/http/pprof"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/embedgw"
	"github.com/versity/versitygw/s3err"
	"github.com/versity/versitygw/s3response"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/disk"
	"github.com/turntable-db/turntable/internal/store"
)

const (
	access, secret = "access", "secret"
	clients        = 256
	objectSize     = 4096
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	mode, address := os.Args[1], "127.0.0.1:"+os.Args[2]
	if debug := os.Getenv("PPROF"); debug != "" {
		go http.ListenAndServe(debug, nil)
	}
	switch mode {
	case "ours":
		s := must(objects.Open(objects.Config{Dir: os.Args[3], Keys: objects.Keys{Access: access, Secret: secret}}))
		log.Fatal(s.Serve(ctx, must(net.Listen("tcp", address))))
	case "versity":
		log.Fatal(embedgw.RunVersityGW(ctx, versityBackend{disk: must(disk.Open(os.Args[3]))}, &embedgw.Config{
			RootUserAccess: access, RootUserSecret: secret, Ports: []string{address}, Quiet: true, KeepAlive: true,
			MaxConnections: 100000, MaxRequests: 100000, MultipartMaxParts: 10000, DisableACLs: true,
		}))
	case "load-ours":
		load(must(store.Open(ctx, store.Config{URL: "http://" + address, AccessKey: access, SecretKey: secret})), os.Args[3])
	case "load-sdk":
		load(sdkClient{s3: s3.New(s3.Options{
			Region: store.DefaultRegion, BaseEndpoint: aws.String("http://" + address), UsePathStyle: true,
			Credentials: credentials.NewStaticCredentialsProvider(access, secret, ""),
			HTTPClient:  &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024, WriteBufferSize: 16 << 10}},
		})}, os.Args[3])
	}
}

// load has each client put an object and get it back, over and over, for five seconds.
func load(s store.Store, server string) {
	var mu sync.Mutex
	var puts []time.Duration
	var all sync.WaitGroup
	start, serverCPU, clientCPU := time.Now(), cpu(server), cpu("self")
	for range clients {
		all.Go(func() {
			body, name := make([]byte, objectSize), rand.Text()
			rand.Read(body)
			var mine []time.Duration
			for i := 0; time.Since(start) < 5*time.Second; i++ {
				key, began := "packs/00000001/"+name+strconv.Itoa(i), time.Now()
				must(0, s.Put(ctx, key, body))
				mine = append(mine, time.Since(began))
				if !bytes.Equal(must(s.Get(ctx, key, 0, objectSize)), body) {
					log.Fatal("other bytes")
				}
			}
			mu.Lock()
			defer mu.Unlock()
			puts = append(puts, mine...)
		})
	}
	all.Wait()
	slices.Sort(puts)
	n := time.Duration(2 * len(puts))
	fmt.Printf("%.0f requests/s, CPU a request: server %v, client %v; PUT p50 %v p99 %v\n", float64(n)/time.Since(start).Seconds(),
		(cpu(server)-serverCPU)/n, (cpu("self")-clientCPU)/n, puts[len(puts)/2], puts[len(puts)*99/100])
}

func cpu(pid string) time.Duration {
	stat := strings.Fields(string(must(os.ReadFile("/proc/" + pid + "/stat"))))
	return time.Duration(must(strconv.Atoi(stat[13]))+must(strconv.Atoi(stat[14]))) * 10 * time.Millisecond
}

type sdkClient struct {
	store.Store
	s3 *s3.Client
}

func (c sdkClient) Put(ctx context.Context, key string, body []byte) error {
	_, err := c.s3.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(store.DefaultBucket), Key: &key, Body: bytes.NewReader(body)})
	return err
}

func (c sdkClient) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	span := fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
	out := must(c.s3.GetObject(ctx, &s3.GetObjectInput{Bucket: aws.String(store.DefaultBucket), Key: &key, Range: &span}))
	defer out.Body.Close()
	body := make([]byte, length)
	_, err := io.ReadFull(out.Body, body)
	return body, err
}

// versityBackend has only what the load needs, on the same log as our own front.
type versityBackend struct {
	backend.BackendUnsupported
	disk *disk.Disk
}

func (versityBackend) GetBucketAcl(context.Context, *s3.GetBucketAclInput) ([]byte, error) {
	return nil, nil
}

func (versityBackend) GetBucketPolicy(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrNoSuchBucketPolicy)
}

func (versityBackend) GetObjectLockConfiguration(context.Context, string) ([]byte, error) {
	return nil, s3err.GetAPIError(s3err.ErrObjectLockConfigurationNotFound)
}

func (b versityBackend) PutObject(_ context.Context, in s3response.PutObjectInput) (s3response.PutObjectOutput, error) {
	info, err := b.disk.Put(strings.Clone(*in.Key), in.Body, *in.ContentLength, nil)
	return s3response.PutObjectOutput{ETag: fmt.Sprintf(`"%x"`, info.MD5)}, err
}

func (b versityBackend) GetObject(_ context.Context, in *s3.GetObjectInput) (*s3.GetObjectOutput, error) {
	o := must(b.disk.Get(*in.Key))
	defer o.Close()
	offset, length, _, err := backend.ParseObjectRange(o.Size, *in.Range)
	if err != nil {
		return nil, err
	}
	var body bytes.Buffer
	err = o.WriteRange(&body, offset, length)
	return &s3.GetObjectOutput{Body: io.NopCloser(&body), ContentLength: &length}, err
}
