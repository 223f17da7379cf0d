package up

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/ports"
	"github.com/turntable-db/turntable/internal/recovery/packs"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// Config describes a cluster. Only Dir is needed.
// The switches that are off by default are explained at their flags, in cmd/turntable/up.go.
type Config struct {
	Binary         string // the turntable command; by default the running one
	StoreBinary    string // by default Binary
	Dir            string
	Nodes          int   // by default 3
	CatalogMembers int   // by default as many as Dir has, or 1
	Zones          int   // by default no part has one
	CatalogQuota   int64 // in bytes; by default the bundled catalog's
	BasePort       int   // by default any that is free
	Turns          string
	StoreLatency   time.Duration
	StoreProfile   string
	PackStores     int // 0 or 3; by default as many as Dir has
	StoreThrottle  objects.Throttle
	ForeignStore   bool // as objects.Config.Foreign
	CatalogLatency time.Duration
	PeerLatency    time.Duration
	OwnAddresses   bool
	// TLS makes the nodes serve HTTPS, with a certificate that is made in Dir.
	TLS bool
	// WithoutNodes starts only the catalog and the store, and writes no cluster.json.
	// It is for `restore` and tests, and off because such a cluster serves no one. It has no measured gain and no journal entry.
	WithoutNodes bool
	// Secret is by default the one kept in Dir, which is made on the first run.
	Secret string
	// Env is added to this process's environment. Of both, nodes get the TURNTABLE_*
	// variables, by which any of their flags can be set, and all parts get Go's own.
	Env []string
	// Memory is shared out among the nodes, unless the environment says what each has. None gets less than tuning.LeastMemory.
	Memory int64
	// NodeArgs and NodeEnv are added to every node's command and environment, and to no other part's.
	NodeArgs, NodeEnv []string
	// NodeCores, if set, confines each node to that many cores of its own, and the other parts to the rest.
	NodeCores int
	// CatalogCores is how many cores a catalog member may use at once, unless the environment says. It is 2 at least.
	CatalogCores int
	// OnExit hears of each part that ends without having been told to.
	OnExit func(p Process, err error)

	cores cores
}

// MaxNodes is what fits into a cluster's 1000 ports.
const MaxNodes = 200

// Where each kind of port starts, counted from the base port.
const (
	nodeOffset    = 0
	kafkaOffset   = 200
	catalogOffset = 400 // two for each member
	storeOffset   = 500 // the pack stores follow it
	peerOffset    = 600
	portSpan      = 1000
)

// DefaultBasePort is where the command line puts a cluster's first node.
const DefaultBasePort = 7400

// NodeAddresses fills in the addresses that a node was not given. It takes those that the next node
// of a cluster on base would have, so that it collides with no part of one that is running.
func NodeAddresses(base int, clients, peers string) (_, _ string, err error) {
	for i := 0; clients == "" && i < MaxNodes; i++ {
		if address := ports.Loopback(base + nodeOffset + i); ports.Check(address) == nil {
			clients = address
		}
	}
	if clients == "" {
		return "", "", fmt.Errorf("no port from %d to %d is free: give --listen", base, base+MaxNodes-1)
	}
	if peers != "" {
		return clients, peers, nil
	}
	address, err := net.ResolveTCPAddr("tcp", clients)
	switch {
	case err != nil:
		return "", "", fmt.Errorf("--listen: %w", err)
	case address.Port == 0 || address.Port+peerOffset >= 1<<16:
		return clients, ports.Loopback(0), nil
	}
	return clients, ports.Loopback(address.Port + peerOffset), nil
}

const bucket = "turntable"

func (c *Config) setDefaults() (err error) {
	if c.Binary == "" {
		if c.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	c.StoreBinary = cmp.Or(c.StoreBinary, c.Binary)
	if c.Dir, err = filepath.Abs(c.Dir); err != nil {
		return err
	}
	existing := 0 // by the highest number, since a member's directory may have been lost
	for _, n := range []int{1, 3, 5} {
		for i := max(0, n-2); i < n; i++ {
			if _, err := os.Stat(filepath.Join(c.Dir, partName(RoleCatalog, i))); err == nil {
				existing = n
			}
		}
	}
	c.Nodes, c.CatalogMembers = cmp.Or(c.Nodes, 3), cmp.Or(c.CatalogMembers, existing, notedMembers(c.Dir), 1)
	packDirs, _ := fs.Glob(os.DirFS(c.Dir), RolePackStore+"-*") // the pattern is well formed
	if packDirs != nil {
		c.PackStores = cmp.Or(c.PackStores, packs.Zones)
	}
	switch {
	case c.PackStores != 0 && existing != 0 && packDirs == nil:
		return fmt.Errorf("%s was made without --pack-stores, which cannot be changed", c.Dir)
	case c.PackStores != 0 && c.PackStores != packs.Zones:
		return errors.New("--pack-stores must be 3")
	case c.Nodes < 1 || c.Nodes > MaxNodes:
		return fmt.Errorf("--nodes must be 1 to %d", MaxNodes)
	case c.Zones < 0 || c.Zones > c.Nodes:
		return errors.New("--zones must be from 0 to the number of nodes")
	case !slices.Contains([]int{1, 3, 5}, c.CatalogMembers):
		return errors.New("--catalog-members must be 1, 3 or 5")
	case existing != 0 && existing != c.CatalogMembers:
		return fmt.Errorf("%s was made with --catalog-members %d, which cannot be changed", c.Dir, existing)
	case c.BasePort < 0 || c.BasePort+portSpan > 1<<16:
		return fmt.Errorf("--base-port must be at most %d", 1<<16-portSpan)
	case min(c.StoreLatency, c.CatalogLatency, c.PeerLatency) < 0:
		return errors.New("a latency cannot be negative")
	case c.OwnAddresses && runtime.GOOS != "linux":
		return errors.New("--own-addresses works only on Linux")
	case slices.ContainsFunc(c.NodeEnv, func(entry string) bool { return !strings.Contains(entry, "=") }):
		return errors.New("--node-env must be like NAME=VALUE")
	}
	if c.NodeCores != 0 {
		allowed, err := allowedCores()
		if err != nil {
			return err
		}
		if c.cores, err = dealCores(allowed, c.Nodes, c.NodeCores); err != nil {
			return err
		}
	}
	return objects.CheckLatency(c.StoreLatency, c.StoreProfile)
}

func partName(role string, i int) string { return role + "-" + strconv.Itoa(i+1) }

// offsets returns every port that the cluster listens on, counted from the base port.
func (c *Config) offsets() (offsets []int) {
	for i := range c.Nodes {
		offsets = append(offsets, nodeOffset+i, kafkaOffset+i, peerOffset+i)
	}
	for i := range 2 * c.CatalogMembers {
		offsets = append(offsets, catalogOffset+i)
	}
	for i := range 1 + c.PackStores {
		offsets = append(offsets, storeOffset+i)
	}
	return offsets
}

// host returns the address of the part that owns a port. An own address spells the part's
// first port (7401 gives 127.1.74.101), so that two clusters never share one.
func (c *Config) host(offset int) string {
	switch {
	case !c.OwnAddresses:
		return "127.0.0.1"
	case offset >= peerOffset:
		offset -= peerOffset
	case offset >= kafkaOffset && offset < catalogOffset:
		offset -= kafkaOffset
	case offset >= catalogOffset && offset < storeOffset:
		offset -= offset % 2
	}
	port := c.BasePort + offset
	return fmt.Sprintf("127.%d.%d.%d", 1+port/10000, port/100%100, 100+port%100)
}

func (c *Config) address(offset int) string {
	return net.JoinHostPort(c.host(offset), strconv.Itoa(c.BasePort+offset))
}

const certsDir, certificateLife = "certs", 365 * 24 * time.Hour

func (c *Config) serverFiles() trust.Files {
	return trust.Issued(filepath.Join(c.Dir, certsDir), trust.ServerFile)
}

func (c *Config) issueCertificate() error {
	if !c.TLS {
		return nil
	}
	var hosts []string
	for i := range c.Nodes {
		hosts = append(hosts, c.host(nodeOffset+i))
	}
	return trust.Issue(filepath.Join(c.Dir, certsDir), slices.Compact(hosts), certificateLife)
}

func (c *Config) catalogAddresses() (addresses []string) {
	for i := range c.CatalogMembers {
		addresses = append(addresses, c.address(catalogOffset+2*i))
	}
	return addresses
}

// plan returns the cluster as it will be, but for the process ids. Secrets go by the
// environment only, since every user of the machine can read a command line.
func (c *Config) plan(tr *trust.Trust, leash string) Info {
	inherited := map[string]string{}
	for _, entry := range append(os.Environ(), c.Env...) {
		name, value, _ := strings.Cut(entry, "=")
		inherited[name] = value
	}
	info := Info{
		Token:   cmp.Or(inherited["TURNTABLE_TOKEN"], tr.AdminToken()),
		Secret:  c.Secret,
		Store:   StoreInfo{Endpoint: "http://" + c.address(storeOffset), Bucket: bucket},
		Catalog: CatalogInfo{LatencyMicros: c.CatalogLatency.Microseconds()},
	}
	info.Store.AccessKey, info.Store.SecretKey = tr.StoreKeys()
	info.Store.ReadAccessKey, info.Store.ReadSecretKey = tr.StoreReadKeys()
	info.Store.EngineAccessKey, info.Store.EngineSecretKey = tr.StoreEngineKeys()
	for _, address := range c.catalogAddresses() {
		info.Catalog.Endpoints = append(info.Catalog.Endpoints, "https://"+address)
	}

	common := []string{"TURNTABLE_SECRET=" + c.Secret, leashVariable + "=" + leash}
	// With the keys named, a node never mistakes the user's own AWS credentials for the store's.
	forNodes := []string{"AWS_ACCESS_KEY_ID=" + info.Store.AccessKey, "AWS_SECRET_ACCESS_KEY=" + info.Store.SecretKey}
	for name, value := range inherited {
		if slices.Contains(runtimeVariables, name) {
			common = append(common, name+"="+value)
		} else if strings.HasPrefix(name, "TURNTABLE_") && !slices.ContainsFunc(ownVariables, func(prefix string) bool {
			return strings.HasPrefix(name, prefix)
		}) {
			forNodes = append(forNodes, name+"="+value)
		}
	}
	if inherited["GOMEMLIMIT"]+inherited["TURNTABLE_MEMORY"] == "" && !slices.ContainsFunc(c.NodeEnv, isGoMemoryLimit) {
		// Each node would otherwise take a large part of the machine for its own.
		forNodes = append(forNodes, fmt.Sprint("TURNTABLE_MEMORY=", max(c.Memory/int64(c.Nodes), tuning.LeastMemory)))
	}
	var forCatalog, forStore []string
	if inherited["GOMAXPROCS"] == "" {
		// Dozens of schedulers that each spin on every core would spend the machine on looking for work.
		// A node uses its share only while it is busy, as the holder of a very hot table is.
		cores := runtime.GOMAXPROCS(0)
		atMost := func(n int) string { return "GOMAXPROCS=" + strconv.Itoa(min(cores, n)) }
		forNodes = append(forNodes, atMost(cmp.Or(c.NodeCores, max(6, 4*cores/c.Nodes))))
		forCatalog, forStore = []string{atMost(max(c.CatalogCores, 2))}, []string{atMost(8)}
	}

	add := func(role, name, scheme string, offset int, env []string, args ...string) {
		p := Process{
			Role: role, Name: name, Host: c.host(offset), URL: scheme + "://" + c.address(offset),
			Log:  filepath.Join(c.Dir, "logs", name+".log"),
			Argv: append([]string{c.Binary, role, "--listen", c.address(offset)}, args...),
			Env:  environment(slices.Concat(common, env)), Cores: c.cores.rest,
		}
		if role == RoleStore || role == RolePackStore {
			p.Argv[0], p.Argv[1] = c.StoreBinary, RoleStore
		}
		if role == RoleNode && c.NodeCores != 0 {
			p.Cores = c.cores.nodes[offset-nodeOffset]
		}
		if role == RoleNode {
			// By the environment, since --binary may name a release that has no such flag.
			p.Kafka = c.address(offset - nodeOffset + kafkaOffset)
			p.Env = environment(append(p.Env, "TURNTABLE_KAFKA_LISTEN="+p.Kafka))
		} else {
			p.Dir = filepath.Join(c.Dir, name)
			p.Argv = append(p.Argv, "--dir", p.Dir)
		}
		info.Processes = append(info.Processes, p)
	}
	scheme := "http"
	if c.TLS {
		scheme, info.CAFile = "https", c.serverFiles().Authority
	}
	for i := range c.Nodes {
		add(RoleNode, partName(RoleNode, i), scheme, nodeOffset+i, slices.Concat(forNodes, c.NodeEnv), c.nodeArgs(i, info)...)
	}
	catalogArgs := []string{"--members", strings.Join(c.catalogAddresses(), ",")}
	if c.CatalogQuota != 0 {
		catalogArgs = append(catalogArgs, fmt.Sprint("--quota=", c.CatalogQuota))
	}
	for i := range c.CatalogMembers {
		add(RoleCatalog, partName(RoleCatalog, i), "https", catalogOffset+2*i, forCatalog, catalogArgs...)
	}
	storeArgs := latencyArgs("--latency", c.StoreLatency)
	if c.StoreProfile != "" {
		storeArgs = append(storeArgs, "--store-profile", c.StoreProfile)
	}
	if c.StoreProfile == objects.ProfileExpress {
		storeArgs = append(storeArgs, "--ordered-listings")
	}
	if t := c.StoreThrottle; t != (objects.Throttle{}) {
		storeArgs = append(storeArgs, fmt.Sprint("--max-puts=", t.PutsPerSecond), fmt.Sprint("--max-mib=", t.MiBPerSecond))
	}
	if gets := c.StoreThrottle.GetsPerSecond; gets != 0 {
		storeArgs = append(storeArgs, fmt.Sprint("--max-gets=", gets))
	}
	var packArgs []string
	if c.StoreProfile != "" || c.StoreLatency != 0 {
		packArgs = []string{"--store-profile", objects.ProfileExpress}
	}
	if c.ForeignStore {
		storeArgs, packArgs = append(storeArgs, "--foreign"), append(packArgs, "--foreign")
	}
	add(RoleStore, RoleStore, "http", storeOffset, forStore, storeArgs...)
	for i := range c.PackStores {
		add(RolePackStore, partName(RolePackStore, i), "http", storeOffset+1+i, forStore, packArgs...)
	}
	c.dealZones(info.Processes)
	return info
}

// dealZones gives the parts of each role to the zones in turn. The main store stands for a regional one, and is in none.
func (c *Config) dealZones(parts []Process) {
	dealt := map[string]int{}
	for i := range parts {
		p := &parts[i]
		if c.Zones == 0 || p.Role == RoleStore {
			continue
		}
		p.Zone = partName("zone", dealt[p.Role]%c.Zones)
		if dealt[p.Role]++; p.Role == RoleNode { // By the environment, like the Kafka door.
			p.Env = environment(append(p.Env, "TURNTABLE_ZONE="+p.Zone))
		}
	}
}

func isGoMemoryLimit(entry string) bool { return strings.HasPrefix(entry, "GOMEMLIMIT=") }

// environment sorts entries, and keeps the last of each name.
func environment(entries []string) []string {
	byName := map[string]string{}
	for _, entry := range entries {
		name, _, _ := strings.Cut(entry, "=")
		byName[name] = entry
	}
	return slices.Sorted(maps.Values(byName))
}

var (
	// runtimeVariables reach every part.
	runtimeVariables = []string{"GOCOVERDIR", "GODEBUG", "GOGC", "GOMAXPROCS", "GOMEMLIMIT", "GORACE", "GOTRACEBACK", "TMPDIR"}
	// ownVariables are the prefixes of those that no node inherits, because a local
	// cluster has credentials of its own and serves plain HTTP.
	ownVariables = []string{
		leashVariable, "TURNTABLE_SECRET", "TURNTABLE_MEMBER_", "TURNTABLE_TLS_", "TURNTABLE_CATALOG_CA",
		"TURNTABLE_CATALOG_CERT", "TURNTABLE_CATALOG_KEY", "TURNTABLE_CATALOG_USER", "TURNTABLE_CATALOG_PASSWORD",
	}
)

func (c *Config) nodeArgs(i int, info Info) []string {
	host := c.host(nodeOffset + i)
	args := []string{
		"--name", partName(RoleNode, i), "--peer-listen", c.address(peerOffset + i), "--advertise", host,
		"--catalog", strings.Join(info.Catalog.Endpoints, ","), "--store", info.Store.Endpoint,
	}
	var packStores []string
	for j := range c.PackStores {
		packStores = append(packStores, "http://"+c.address(storeOffset+1+j))
	}
	if packStores != nil {
		args = append(args, "--pack-stores", strings.Join(packStores, ","))
	}
	if c.OwnAddresses {
		args = append(args, "--dial-from", host)
	}
	if c.TLS {
		args = append(args, "--tls-cert", c.serverFiles().Certificate, "--tls-key", c.serverFiles().Key)
	}
	if c.Turns != "" {
		args = append(args, "--turns", c.Turns)
	}
	return slices.Concat(args, latencyArgs("--catalog-latency", c.CatalogLatency), latencyArgs("--peer-latency", c.PeerLatency), c.NodeArgs)
}

func latencyArgs(flag string, d time.Duration) []string {
	if d == 0 {
		return nil
	}
	return []string{flag, d.String()}
}
