package operating

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

const smallQuota = 64 << 20

type etcdClient struct {
	pb.KVClient
	pb.MaintenanceClient
}

func dialEtcd(t *testing.T, address string, security credentials.TransportCredentials) etcdClient {
	conn, err := grpc.NewClient("passthrough:///"+address, grpc.WithTransportCredentials(security))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return etcdClient{pb.NewKVClient(conn), pb.NewMaintenanceClient(conn)}
}

// etcdOf reaches the cluster's catalog as any other user of etcd would.
func etcdOf(t *testing.T, c *cluster.Cluster) etcdClient {
	return dialEtcd(t, strings.TrimPrefix(c.Info().Catalog.Endpoints[0], "https://"), credentials.NewTLS(c.Trust().ClientTLS()))
}

// onEveryCatalog runs test beside a depot, on each kind of catalog with a small quota.
func onEveryCatalog(t *testing.T, test func(*testing.T, *depot, etcdClient)) {
	for _, members := range []int{1, 3} {
		t.Run(fmt.Sprint("bundled with ", members), func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, up.Config{CatalogMembers: members, CatalogQuota: smallQuota})
			test(t, depotOf(t, c, "scans"), etcdOf(t, c))
		})
	}
	t.Run("stock", func(t *testing.T) {
		t.Parallel()
		addresses, config, certs := etcdtest.Addresses(t, 2), embed.NewConfig(), t.TempDir()
		config.Dir, config.ZapLoggerBuilder, config.QuotaBackendBytes = t.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop()), smallQuota
		config.ListenClientUrls, config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: addresses[0]}}, []url.URL{{Scheme: "http", Host: addresses[1]}}
		server, err := embed.StartEtcd(config)
		must(t, err)
		t.Cleanup(server.Close)
		<-server.Server.ReadyNotify()
		succeeds(t, nil, "certs", certs)
		d := byHand(t, certs, []string{"TURNTABLE_SECRET=" + trust.NewSecret()}, "--catalog", "http://"+addresses[0])
		test(t, d, dialEtcd(t, addresses[0], insecure.NewCredentials()))
	})
}

func longName(i int) string { return fmt.Sprintf("c%0*d", table.MaxColumnNameSize-1, i) }

func widestColumns() string {
	all := make([]string, table.MaxColumns)
	for i := range all {
		all[i] = fmt.Sprintf(`{"name": %q, "type": "long"}`, longName(i))
	}
	return `{"columns": [` + strings.Join(all, ",") + `]}`
}

// untilRefused has several clients repeat a step until each is told that the catalog is full.
func untilRefused(t *testing.T, step func(client, round int) (status int, answer string)) {
	t.Helper()
	var clients sync.WaitGroup
	for client := range 4 {
		clients.Go(func() {
			for round, began := 0, time.Now(); ; round++ {
				status, answer := step(client, round)
				if status == http.StatusForbidden && strings.Contains(answer, `"catalog_full"`) {
					return
				}
				if status/100 != 2 || time.Since(began) > patience {
					t.Errorf("in round %d: %d %.300s", round, status, answer)
					return
				}
			}
		})
	}
	if clients.Wait(); t.Failed() {
		t.FailNow()
	}
}

func (d *depot) wasNeverRefused() {
	d.t.Helper()
	for _, a := range d.attempts {
		if a.Status != http.StatusOK {
			d.t.Fatalf("write %d got %d", a.Write, a.Status)
		}
	}
	d.check()
}

func TestCreatingAndDroppingCannotFillTheCatalog(t *testing.T) {
	t.Parallel()
	onEveryCatalog(t, func(t *testing.T, d *depot, etcd etcdClient) {
		wide, stop := widestColumns(), d.keepWriting()
		d.expect(t, http.StatusCreated, http.MethodPut, "/v1/tables/kept", wide)
		d.expect(t, http.StatusCreated, http.MethodPost, "/v1/tokens", `{"name": "old", "right": "read"}`)
		fill := func() {
			untilRefused(t, func(client, _ int) (int, string) {
				path := fmt.Sprint("/v1/tables/wide", client)
				if status, answer := d.call(http.MethodPut, path, wide); status != http.StatusCreated {
					return status, answer
				}
				return d.call(http.MethodDelete, path, "")
			})
		}
		fill()
		time.Sleep(12 * time.Second) // two compactions, after which no history is left to make room
		fill()
		status, err := etcd.Status(t.Context(), &pb.StatusRequest{})
		if must(t, err); status.DbSize > smallQuota*3/4 {
			t.Errorf("the catalog's file has %d MiB, which leaves writes little of its quota", status.DbSize>>20)
		}

		for _, r := range [][3]string{
			{http.MethodPut, "/v1/tables/narrow", columns},
			{http.MethodPost, "/v1/tokens", `{"name": "new", "right": "read"}`},
			{http.MethodPost, "/v1/tables/scans/columns", `{"name": "note", "type": "string"}`},
			{http.MethodPatch, "/v1/tables/kept/columns/" + longName(0), `{"name": "other"}`},
			{http.MethodPatch, "/v1/tables/kept", `{"name": "elsewhere.kept"}`},
		} {
			if answer := d.expect(t, http.StatusForbidden, r[0], r[1], r[2]); !strings.Contains(answer, "of its quota of 64 MiB") {
				t.Errorf("%s %s: %s", r[0], r[1], answer)
			}
		}
		// What adds nothing still works.
		d.expect(t, http.StatusOK, http.MethodPut, "/v1/tables/scans", columns)
		d.expect(t, http.StatusOK, http.MethodDelete, "/v1/tokens/old", "")
		d.expect(t, http.StatusNoContent, http.MethodDelete, "/v1/tables/kept", "")
		d.expect(t, http.StatusOK, http.MethodPost, "/v1/tables/kept/undrop", "")
		stop()
		d.wasNeverRefused()
	})
}

// narrowRoomAfter is for a machine so slow that the nodes compact history as fast as clients make it, and rightly
// refuse nothing. It takes seven eighths of the room for columns, so that it is still the clients' history that uses up the rest.
func narrowRoomAfter(t *testing.T, etcd etcdClient, wait time.Duration) (undo func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var adding sync.WaitGroup
	adding.Go(func() {
		for held := 0; held < smallQuota/4*7/8/ballastBytes; wait = 250 * time.Millisecond {
			select {
			case <-ctx.Done():
				return
			case <-time.After(wait):
			}
			if putBallast(t, etcd, held) == nil {
				held++
			}
		}
	})
	t.Cleanup(adding.Wait)
	return func() { cancel(); adding.Wait(); emptyEtcd(t, etcd) }
}

// Each change of a column leaves a copy of all the columns in etcd's history, until that is compacted.
func TestChangingColumnsCannotFillTheCatalog(t *testing.T) {
	t.Parallel()
	onEveryCatalog(t, func(t *testing.T, d *depot, etcd etcdClient) {
		stop := d.keepWriting()
		for client := range 4 {
			d.expect(t, http.StatusCreated, http.MethodPut, fmt.Sprint("/v1/tables/wide", client), widestColumns())
		}
		undo := narrowRoomAfter(t, etcd, 20*time.Second)
		untilRefused(t, func(client, round int) (int, string) {
			return d.call(http.MethodPatch, fmt.Sprintf("/v1/tables/wide%d/columns/%s", client, longName(round*table.MaxColumns)),
				fmt.Sprintf(`{"name": %q}`, longName((round+1)*table.MaxColumns)))
		})
		undo()
		cluster.Eventually(t, patience, func() error {
			if status, answer := d.call(http.MethodPut, "/v1/tables/later", columns); status != http.StatusCreated {
				return errors.New(answer)
			}
			return nil
		})
		stop()
		d.wasNeverRefused()
	})
}

const ballastBytes = 256 << 10

func ballastKey(i int) []byte { return fmt.Appendf(nil, "ballast/%04d", i) }

func putBallast(t *testing.T, etcd etcdClient, i int) error {
	_, err := etcd.Put(t.Context(), &pb.PutRequest{Key: ballastKey(i), Value: make([]byte, ballastBytes)})
	return err
}

// fillEtcd stands for whatever else can fill a catalog, such as another user of the same etcd. It also takes
// whatever the nodes free, until its own data has over nine tenths of the quota. From then on they can free nothing,
// however long their work takes. It returns when the catalog last had room.
func fillEtcd(t *testing.T, etcd etcdClient) time.Time {
	const enough, freeable = smallQuota * 9 / 10 / ballastBytes, smallQuota * 86 / 100 / ballastBytes
	lastPut := time.Now()
	for held := 0; held <= enough || time.Since(lastPut) < refuseWithin; {
		err := putBallast(t, etcd, held)
		if err == nil {
			held, lastPut = held+1, time.Now()
			continue
		}
		full := errors.Is(rpctypes.Error(err), rpctypes.ErrNoSpace)
		if full && freeable < held && held <= enough {
			// Whether the nodes can free this depends on what else is there, so it is made certain that they can.
			held = freeable
			_, err = etcd.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: ballastKey(held), RangeEnd: []byte("ballast0")})
		}
		// A member that is being defragmented lets calls time out.
		if err != nil && !full && status.Code(err) != codes.Unavailable || time.Since(lastPut) > patience {
			t.Fatalf("with %d MiB of ballast: %v", held*ballastBytes>>20, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
	return lastPut
}

func emptyEtcd(t *testing.T, etcd etcdClient) {
	_, err := etcd.DeleteRange(t.Context(), &pb.DeleteRangeRequest{Key: []byte("ballast/"), RangeEnd: []byte("ballast0")}, grpc.WaitForReady(true))
	must(t, err)
}

// toldOfFullCatalog expects every node to refuse writes and give the true reason, and to serve reads.
func (d *depot) toldOfFullCatalog(since time.Time) {
	d.t.Helper()
	d.refused(since)
	for _, url := range d.URLs {
		if _, answer := d.at(url).call(http.MethodPost, "/v1/tables/"+d.table+"/rows", `{"id": -1}`); !strings.Contains(answer, "the catalog is full") {
			d.t.Errorf("refused with %s", answer)
		}
		d.at(url).expect(d.t, http.StatusOK, http.MethodGet, "/v1/tables/"+d.table+"/rows", "")
	}
}

func TestAFullCatalogIsNamedAndRecoversByItself(t *testing.T) {
	t.Parallel()
	onEveryCatalog(t, func(t *testing.T, d *depot, etcd etcdClient) {
		stop := d.keepWriting()
		d.toldOfFullCatalog(fillEtcd(t, etcd))
		emptyEtcd(t, etcd)
		d.resumes()
		stop()
		d.check()
	})
}

// No node can join a full catalog, so recovery must not need a member.
func TestAFullCatalogRecoversAfterARestart(t *testing.T) {
	t.Parallel()
	for remedy, quota := range map[string]int64{"a larger quota": 4 * smallQuota, "less data": smallQuota} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, up.Config{CatalogMembers: 3, CatalogQuota: smallQuota})
			d, config := depotOf(t, c, "scans"), c.Config()
			d.write(5)
			d.toldOfFullCatalog(fillEtcd(t, etcdOf(t, c)))
			c.Kill("node-1", "node-2", "node-3")
			if quota == smallQuota {
				emptyEtcd(t, etcdOf(t, c))
			}
			c.Stop()
			c = cluster.Start(t, up.Config{Dir: config.Dir, CatalogQuota: quota})
			d.caller = newCaller(c.Info().NodeURLs(), c.Info().Token)
			d.resumes()
			d.check()
		})
	}
}
