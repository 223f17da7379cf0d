package etcd

import (
	"maps"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/ports"
)

func TestADiskFitsBesideALearnerThatItKnows(t *testing.T) {
	m := &Member{cfg: Config{Members: []string{"127.0.0.1:9000", "127.0.0.1:9010", "127.0.0.1:9020"}}}
	m.held.member, m.held.members, m.standing.Position = 1, []uint64{1, 2, 3}, position{Index: 1}
	elsewhere := []string{peerURL("127.0.0.1:9030").String()}
	for name, c := range map[string]struct {
		third *etcdserverpb.Member
		fits  bool
	}{
		"a learner that has not started":  {&etcdserverpb.Member{ID: 3, IsLearner: true, PeerURLs: elsewhere}, true},
		"a learner that has its name":     {&etcdserverpb.Member{ID: 3, Name: memberName(2), IsLearner: true, PeerURLs: elsewhere}, true},
		"a named one that the disk lacks": {&etcdserverpb.Member{ID: 4, Name: memberName(2), IsLearner: true, PeerURLs: elsewhere}, false},
		"a learner that the disk lacks":   {&etcdserverpb.Member{ID: 4, IsLearner: true, PeerURLs: elsewhere}, false},
		"a voter at another address":      {&etcdserverpb.Member{ID: 3, Name: memberName(2), PeerURLs: elsewhere}, false},
	} {
		members := []*etcdserverpb.Member{c.third}
		for i := range 2 {
			members = append(members, &etcdserverpb.Member{ID: uint64(i + 1), Name: memberName(i), PeerURLs: []string{m.peerURLs()[memberName(i)]}})
		}
		if got := m.fits(members); got != c.fits {
			t.Errorf("beside %s the disk fits: %v", name, got)
		}
	}
}

func TestALearnerKeepsItsAddressWhenAMemberResumes(t *testing.T) {
	m := &Member{cfg: Config{Members: []string{"127.0.0.1:9000", "127.0.0.1:9010", "127.0.0.1:9020"}}}
	elsewhere := peerURL("127.0.0.1:9030").String()
	m.listed = []*etcdserverpb.Member{{ID: 3, IsLearner: true, PeerURLs: []string{elsewhere}}}
	want := m.peerURLs()
	if got := m.resumeURLs(); !maps.Equal(got, want) {
		t.Errorf("beside a learner without a name: %v, want %v", got, want)
	}
	m.listed[0].Name, want[memberName(2)] = memberName(2), elsewhere
	if got := m.resumeURLs(); !maps.Equal(got, want) {
		t.Errorf("beside a learner with a name: %v, want %v", got, want)
	}
}

func TestASilentLearnerIsAbandonedWithOrWithoutAName(t *testing.T) {
	tr, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	base, release, err := ports.Reserve([]int{0, 1, 2, 3, 4, 5, 6, 7})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	cfg := Config{Trust: tr, Members: []string{ports.Loopback(base), ports.Loopback(base + 2), ports.Loopback(base + 4)}}
	known, elsewhere := []string{peerURL(cfg.Members[2]).String()}, []string{peerURL(ports.Loopback(base + 6)).String()}
	for name, c := range map[string]struct {
		third *etcdserverpb.Member
		want  uint64
	}{
		"a learner without a name": {&etcdserverpb.Member{ID: 3, IsLearner: true, PeerURLs: elsewhere}, 3},
		"a learner with a name":    {&etcdserverpb.Member{ID: 3, Name: memberName(2), IsLearner: true, PeerURLs: elsewhere}, 3},
		"a learner in --members":   {&etcdserverpb.Member{ID: 3, Name: memberName(2), IsLearner: true, PeerURLs: known}, 0},
		"a voter":                  {&etcdserverpb.Member{ID: 3, Name: memberName(2), PeerURLs: elsewhere}, 0},
	} {
		m, members := &Member{cfg: cfg}, []*etcdserverpb.Member{c.third}
		m.unheard = silence{3, time.Now().Add(time.Hour)}
		if got := m.abandonedLearner(t.Context(), members); got != 0 {
			t.Errorf("%s is removed before its time", name)
		}
		m.unheard = silence{3, time.Now().Add(-abandonedAfter)}
		if got := m.abandonedLearner(t.Context(), members); got != c.want {
			t.Errorf("%s: member %d is removed, want %d", name, got, c.want)
		}
	}
}
