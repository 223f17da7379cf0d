// Package rig runs the benchmark on separate machines.
//
// Every machine runs the same command, with the same plan and its own number. Each starts its own part of the cluster,
// and plays its own share of the plan's faults. No machine can tell another what to do: each only publishes how far
// it has come, and reads the same of the others. No two clocks need to agree.
package rig

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/up"
)

// RoleGenerator is the role of a machine that sends load. The other roles are those of package up.
const RoleGenerator = "generator"

// A machine's ports, counted from its first.
const (
	statusPort = iota
	servicePort
	peerPort // A catalog member takes the port after its own for this.
	frontPort
	debugPort
	kafkaPort
	// PortsEach is how many ports a machine has.
	PortsEach
)

const (
	planFile, certsDir = "plan.json", "certs"
	certificateLife    = 365 * 24 * time.Hour
)

// Plan is all that the machines of one run know beforehand.
type Plan struct {
	// ID keeps the machines of different plans from taking each other for their own.
	ID     string `json:"id"`
	Secret string `json:"secret"`
	// These have the machines' addresses, as HOST or HOST:FIRST_PORT. Machines are numbered in this order, from 0.
	Nodes      []string `json:"nodes"`
	Catalog    []string `json:"catalog"`
	Stores     []string `json:"stores"`
	Generators []string `json:"generators"`
	// KafkaGenerators is how many of the Generators, counted from the last, send their writes through Kafka's door.
	KafkaGenerators int `json:"kafka_generators"`
	// Copies is how many of the Stores keep each object.
	Copies int `json:"copies"`
	// Events are spelled as EventsHelp says.
	Events []string `json:"events"`
	// Collapse is bench.Config's.
	Collapse time.Duration `json:"collapse_ns"`
	// Flags are those of `turntable bench`, which describe the load and the nodes.
	Flags []string `json:"flags"`

	dir string
}

// Machine is one entry of a plan. Several may be on one host, with different ports.
type Machine struct {
	Role, Name, Zone string
	Host             string
	Port             int
	place            int // among those of its role
}

func (m Machine) address(port int) string { return net.JoinHostPort(m.Host, strconv.Itoa(m.Port+port)) }

// listen returns the address on which a machine serves the others.
func (m Machine) listen(port int) string {
	if ip := net.ParseIP(m.Host); m.Host != "localhost" && (ip == nil || !ip.IsLoopback()) {
		m.Host = ""
	}
	return m.address(port)
}

// local returns the address on which it serves only itself.
func (m Machine) local(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(m.Port+port))
}

// Machines returns the plan's machines. The nodes and the catalog's members are dealt out to so many zones.
func (p *Plan) Machines(zones int) (all []Machine, _ error) {
	if len(p.Nodes) == 0 || len(p.Generators) == 0 || !slices.Contains([]int{1, 3, 5}, len(p.Catalog)) {
		return nil, errors.New("a plan needs nodes, generators, and 1, 3 or 5 machines for the catalog")
	} else if p.Copies < 1 || p.Copies > min(len(p.Stores), 2) {
		return nil, errors.New("a plan needs stores, and keeps 1 or 2 copies of each object, on different ones")
	} else if p.KafkaGenerators < 0 || p.KafkaGenerators >= len(p.Generators) {
		return nil, errors.New("--kafka-generators must be fewer than the generators; for a load that is all Kafka's, give --door kafka after --")
	}
	roles := []string{up.RoleNode, up.RoleCatalog, up.RoleStore, RoleGenerator}
	for i, addresses := range [][]string{p.Nodes, p.Catalog, p.Stores, p.Generators} {
		for place, address := range addresses {
			m, err := machineAt(address)
			if err != nil {
				return nil, err
			}
			m.Role, m.Name, m.place = roles[i], fmt.Sprint(roles[i], "-", place+1), place
			if zoned := m.Role == up.RoleNode || m.Role == up.RoleCatalog; zoned && zones > 0 {
				m.Zone = fmt.Sprint("zone-", place%zones+1)
			}
			if j := slices.IndexFunc(all, m.collidesWith); j >= 0 {
				return nil, fmt.Errorf("%s and %s would share ports on %s: give each HOST:PORT, at least %d apart", all[j].Name, m.Name, m.Host, PortsEach)
			}
			all = append(all, m)
		}
	}
	return all, nil
}

func (m Machine) collidesWith(other Machine) bool {
	return m.Host == other.Host && max(m.Port-other.Port, other.Port-m.Port) < PortsEach
}

func machineAt(address string) (m Machine, err error) {
	m.Host, m.Port = address, up.DefaultBasePort
	if strings.Contains(address, ":") {
		var port string
		if m.Host, port, err = net.SplitHostPort(address); err == nil {
			m.Port, err = strconv.Atoi(port)
		}
	}
	if err != nil || m.Host == "" || strings.ContainsAny(m.Host, "/ ") || m.Port < 1 || m.Port+PortsEach > 1<<16 {
		return m, fmt.Errorf("%q is not a machine's address, such as 10.0.0.5 or db1:7400", address)
	}
	return m, nil
}

// Save gives the plan a new secret, and writes it to dir with the nodes' certificate. Every machine needs a copy of dir.
func (p *Plan) Save(dir string) error {
	machines, err := p.Machines(0)
	if err != nil {
		return err
	}
	var hosts []string
	for _, m := range machines[:len(p.Nodes)] {
		hosts = append(hosts, m.Host)
	}
	if err := trust.Issue(filepath.Join(dir, certsDir), slices.Compact(hosts), certificateLife); err != nil {
		return err
	}
	p.ID, p.Secret, p.dir = strings.ToLower(rand.Text()), trust.NewSecret(), dir
	text, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return up.WritePrivate(filepath.Join(dir, planFile), append(text, '\n'))
}

// ReadPlan reads what Save wrote.
func ReadPlan(dir string) (*Plan, error) {
	text, err := os.ReadFile(filepath.Join(dir, planFile))
	if err != nil {
		return nil, err
	}
	p := &Plan{dir: dir}
	if err := json.Unmarshal(text, p); err != nil || p.ID == "" || filepath.Base(p.ID) != p.ID {
		return nil, errors.Join(fmt.Errorf("%s is not a plan that `turntable bench rig plan` made", filepath.Join(dir, planFile)), err)
	}
	return p, nil
}

func (p *Plan) serverFiles() trust.Files {
	return trust.Issued(filepath.Join(p.dir, certsDir), trust.ServerFile)
}
