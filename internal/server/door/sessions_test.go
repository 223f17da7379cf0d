package door

import (
	"crypto/tls"
	"testing"
	"time"
)

func TestATicketIsOpenedForAWeekAndByANodeWhoseClockIsBehind(t *testing.T) {
	d, sessions := New(Config{TLS: certified()}), tls.NewLRUClientSessionCache(1)
	secured(t, d, &tls.Config{InsecureSkipVerify: true, ServerName: "nodes", ClientSessionCache: sessions})
	kept, _ := sessions.Get("nodes")
	_, session, err := kept.ResumptionState()
	if err != nil {
		t.Fatal(err)
	}
	root, now := make([]byte, 32), time.Now()
	ticket, err := (&ticketKeys{root: root}).at(now).EncryptTicket(tls.ConnectionState{}, session)
	if err != nil {
		t.Fatal(err)
	}
	other := &ticketKeys{root: root}
	for days := -3; days < 10; days++ {
		opened, _ := other.at(now.Add(time.Duration(days)*keyLife)).DecryptTicket(ticket, tls.ConnectionState{})
		if want := -1 <= days && days <= 7; (opened != nil) != want {
			t.Errorf("%d days later, opened is %v", days, !want)
		}
	}
}
