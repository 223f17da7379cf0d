package up

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// The roles of a cluster's parts.
const (
	RoleNode    = "node"
	RoleCatalog = "catalog"
	RoleStore   = "store"
	// RolePackStore runs the same command as RoleStore.
	RolePackStore = "pack-store"
)

const (
	// DefaultDir is where a cluster keeps its data unless told otherwise.
	DefaultDir = "./turntable-data"
	infoFile   = "cluster.json"
	secretFile = "secret"
)

// Info is DIR/cluster.json: all that a program needs to use, or to break, a running cluster.
type Info struct {
	Token string `json:"token"`
	// Secret is the cluster's. The catalog admits only those who derive their TLS from it.
	Secret string `json:"secret"`
	// CAFile has the authority of the nodes' certificate, if they serve HTTPS.
	CAFile    string      `json:"ca_file,omitempty"`
	Store     StoreInfo   `json:"store"`
	Catalog   CatalogInfo `json:"catalog"`
	Processes []Process   `json:"processes"`
}

// StoreInfo is how to reach the store.
type StoreInfo struct {
	Endpoint  string `json:"endpoint"`
	Bucket    string `json:"bucket"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	// The pair for analysts' tools, which cannot write.
	ReadAccessKey string `json:"read_access_key"`
	ReadSecretKey string `json:"read_secret_key"`
	// The pair for outside engines, which reads all tables and writes only where engines stage their files.
	EngineAccessKey string `json:"engine_access_key"`
	EngineSecretKey string `json:"engine_secret_key"`
}

// CatalogInfo is how to reach the catalog.
type CatalogInfo struct {
	Endpoints []string `json:"endpoints"`
	// LatencyMicros is what nodes add to each of their requests. The catalog itself adds nothing.
	LatencyMicros int64 `json:"latency_us"`
}

// Process is one part. Running Argv with Env as its whole environment starts it again.
type Process struct {
	Role  string   `json:"role"`
	Name  string   `json:"name"`
	Zone  string   `json:"zone,omitempty"`
	PID   int      `json:"pid"`
	Host  string   `json:"host"`
	URL   string   `json:"url"`
	Kafka string   `json:"kafka,omitempty"` // a node's HOST:PORT for Kafka producers
	Dir   string   `json:"dir,omitempty"`   // its data; nodes have none
	Log   string   `json:"log"`
	Argv  []string `json:"argv"`
	Env   []string `json:"env"`
	Cores []int    `json:"cores,omitempty"` // to which it is confined, if any
}

// ReadInfo reads the cluster.json of the cluster that runs in dir.
func ReadInfo(dir string) (Info, error) {
	var info Info
	path := filepath.Join(dir, infoFile)
	b, err := os.ReadFile(path)
	if err != nil {
		return info, err
	}
	if err := json.Unmarshal(b, &info); err != nil {
		return info, fmt.Errorf("%s: %w", path, err)
	}
	return info, nil
}

// FindInfo is ReadInfo, but looks for a relative dir here and in each directory above, as
// git looks for .git.
func FindInfo(dir string) (Info, error) {
	if filepath.IsAbs(dir) {
		return ReadInfo(dir)
	}
	base, err := os.Getwd()
	if err != nil {
		return Info{}, err
	}
	for ; ; base = filepath.Dir(base) {
		if info, err := ReadInfo(filepath.Join(base, dir)); !errors.Is(err, fs.ErrNotExist) {
			return info, err
		}
		if base == filepath.Dir(base) {
			return Info{}, fmt.Errorf("%s: %w", filepath.Join(dir, infoFile), fs.ErrNotExist)
		}
	}
}

// Role returns the parts with any of these roles, in the order of their numbers.
func (i Info) Role(roles ...string) (parts []Process) {
	for _, p := range i.Processes {
		if slices.Contains(roles, p.Role) {
			parts = append(parts, p)
		}
	}
	return parts
}

// NodeURLs returns the base URL of each node's API.
func (i Info) NodeURLs() []string { return i.URLs(RoleNode) }

// URLs returns that of each part with one role.
func (i Info) URLs(role string) (urls []string) {
	for _, p := range i.Role(role) {
		urls = append(urls, p.URL)
	}
	return urls
}

// WritePrivate replaces a file atomically and durably, with mode 0600.
func WritePrivate(path string, content []byte) error {
	f, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".new-*") // A fixed name could be another file's.
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err = f.Write(content); err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
