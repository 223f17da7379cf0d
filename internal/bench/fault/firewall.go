package fault

import (
	"fmt"
	"os/exec"
	"strings"

	"github.com/turntable-db/turntable/internal/local/up"
)

// firewall is one nftables table. Its rules match only packets between two of one
// cluster's own addresses, so they cannot touch anything else on the machine.
type firewall struct {
	table string
	hosts map[string]string // by part
	rules []string
}

func newFirewall(info up.Info) *firewall {
	f := &firewall{hosts: map[string]string{}}
	for _, p := range info.Processes {
		f.hosts[p.Name] = p.Host
	}
	f.table = "ip turntable_" + strings.ReplaceAll(info.Processes[0].Host, ".", "_")
	return f
}

func (f *firewall) add(from, to []string, verdict string) {
	set := func(parts []string) string {
		hosts := make([]string, len(parts))
		for i, part := range parts {
			hosts[i] = f.hosts[part]
		}
		return "{ " + strings.Join(hosts, ", ") + " }"
	}
	f.rules = append(f.rules, fmt.Sprintf("ip saddr %s ip daddr %s ip protocol tcp %s", set(from), set(to), verdict))
}

func (f *firewall) both(these, those []string, verdict string) {
	f.add(these, those, verdict)
	f.add(those, these, verdict)
}

func sometimes(percent int, verdict string) string {
	return fmt.Sprintf("numgen random mod 100 < %d %s", percent, verdict)
}

// apply filters on input. A drop on output would tell the sender, which a cut cable does not.
func (f *firewall) apply() error {
	return nft(fmt.Sprintf("table %s {\nchain input {\ntype filter hook input priority 0;\n%s\n}\n}\n", f.table, strings.Join(f.rules, "\n")))
}

// lift removes the table, whether or not it is there.
func (f *firewall) lift() error {
	return nft(fmt.Sprintf("add table %[1]s\ndelete table %[1]s\n", f.table))
}

func nft(script string) error {
	cmd := exec.Command("nft", "-f", "-")
	cmd.Stdin = strings.NewReader(script)
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("cuts need nftables and the right to use it, as under `unshare -rn`: %w: %s", err, strings.TrimSpace(string(out)))
	}
	return nil
}
