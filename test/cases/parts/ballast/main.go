//go:build ignore

// Ballast stands for whatever fills a catalog, as fillEtcd does in test/operating. Usage: ballast fill|empty HOST:PORT.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	security := credentials.NewTLS(must(trust.New(os.Getenv("TURNTABLE_SECRET"))).ClientTLS())
	etcd := pb.NewKVClient(must(grpc.NewClient("passthrough:///"+os.Args[2], grpc.WithTransportCredentials(security))))
	ctx := context.Background()
	if os.Args[1] == "empty" {
		must(etcd.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte("ballast/"), RangeEnd: []byte("ballast0")}))
		return
	}
	for held, last := 0, time.Now(); time.Since(last) < 6*time.Second; {
		if _, err := etcd.Put(ctx, &pb.PutRequest{Key: fmt.Appendf(nil, "ballast/%04d", held), Value: make([]byte, 256<<10)}); err == nil {
			held, last = held+1, time.Now()
		} else {
			time.Sleep(50 * time.Millisecond)
		}
	}
}
