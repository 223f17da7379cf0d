package etcd

import (
	"testing"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestADiskFitsBesideALearnerThatItKnows(t *testing.T) {
	m := &Member{cfg: Config{Members: []string{"127.0.0.1:9000", "127.0.0.1:9010", "127.0.0.1:9020"}}}
	m.held.member, m.held.members, m.standing.Position = 1, []uint64{1, 2, 3}, position{Index: 1}
	elsewhere := []string{peerURL("127.0.0.1:9030").String()}
	for name, c := range map[string]struct {
		third *etcdserverpb.Member
		fits  bool
	}{
		"a learner that has not started": {&etcdserverpb.Member{ID: 3, IsLearner: true, PeerURLs: elsewhere}, true},
		"a learner that the disk lacks":  {&etcdserverpb.Member{ID: 4, IsLearner: true, PeerURLs: elsewhere}, false},
		"a voter at another address":     {&etcdserverpb.Member{ID: 3, Name: memberName(2), PeerURLs: elsewhere}, false},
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
