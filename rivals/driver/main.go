// Command driver has the parts of the comparison with rivals that Python is too slow for.
// compare.py starts them, and docs/rivals.md describes the method.
//
//	driver load PROTOCOL ADDRESS...       sends the loads and makes the checks that stdin asks for
//	driver batch LISTEN COMMAND...        gathers writes, and hands them to COMMAND in batches
//	driver delay LISTEN SERVER ROUND-TRIP adds latency to a TCP server
//	driver count LISTEN SERVER            counts an S3 server's PUT-priced requests
//	driver leader SECRET MEMBER...        prints which member of Turntable's catalog leads it
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"runtime"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/turntable-db/turntable/internal/cluster/trust"
)

func main() {
	// These programs keep little and allocate much. Untouched memory makes the collector run less often.
	defer runtime.KeepAlive(make([]byte, 1<<30))
	commands := map[string]func(first string, rest []string) error{
		"load": drive, "batch": batch, "delay": addDelay, "count": countPuts, "leader": printLeader,
	}
	if len(os.Args) < 4 || commands[os.Args[1]] == nil {
		log.Fatal("usage: driver load|batch|delay|count|leader ARGUMENT ARGUMENT...")
	}
	if err := commands[os.Args[1]](os.Args[2], os.Args[3:]); err != nil {
		log.Fatal(err)
	}
}

func printLeader(secret string, members []string) error {
	keys, err := trust.New(secret)
	if err != nil {
		return err
	}
	etcd, err := clientv3.New(clientv3.Config{Endpoints: members, TLS: keys.ClientTLS()})
	if err != nil {
		return err
	}
	for i, member := range members {
		if status, err := etcd.Status(context.Background(), member); err == nil && status.Leader == status.Header.MemberId {
			fmt.Print(i)
			return nil
		}
	}
	return errors.New("the catalog has no leader")
}
