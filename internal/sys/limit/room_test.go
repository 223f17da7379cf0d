package limit

import (
	"errors"
	"strconv"
	"testing"
	"time"
)

func TestWhoGivesWayWhenTheRoomForUploadsIsFull(t *testing.T) {
	const large, small, room = 16 << 20, 64 << 10, 128 << 20
	for _, c := range []struct {
		name    string
		held    int64 // by each upload with which token a fills the room
		stalled bool
		token   string
		size    int64
		fits    bool
	}{
		{"another token, behind large bodies", large, false, "b", large, true},
		{"another token, behind small bodies", small, false, "b", large, true},
		{"the same token, behind bodies that are arriving", large, false, "a", large, false},
		{"the same token, behind stalled bodies", large, true, "a", large, true},
		{"the same token, with a small body", small, false, "a", small, true},
	} {
		l := New(room, 0, errFull)
		causes := map[*Hold]error{}
		begin := func(token string) *Hold {
			h := &Hold{Client: Client{Token: token}}
			h.Request = &Request{Abort: func(cause error) { causes[h] = cause }}
			return h
		}
		var all []*Hold
		for l.Held()+c.held <= room {
			h := begin("a")
			if l.Resize(h, c.held) != nil {
				break
			}
			all = append(all, h)
		}
		for _, h := range all {
			if h.Request.WaitsSince(time.Now()); c.stalled {
				h.Request.WaitsSince(time.Now().Add(-2 * StalledAfter))
			}
		}
		last := begin(c.token)
		if err := l.Resize(last, c.size); (err == nil) != c.fits || l.Held() > room {
			t.Errorf("%s: %v, with %d bytes held", c.name, err, l.Held())
		}
		for _, h := range all {
			if (h.n == 0) != errors.Is(causes[h], errFull) {
				t.Errorf("%s: an upload lost its room and was not interrupted, or the reverse", c.name)
			}
			_ = l.Resize(h, 0)
		}
		if _ = l.Resize(last, 0); l.Held() != 0 || len(l.room.tokens) != 0 {
			t.Errorf("%s: %d bytes and %d tokens are left", c.name, l.Held(), len(l.room.tokens))
		}
	}
}

func TestTheSmallTablesOfALargeTokenLeaveRoomForOtherTokens(t *testing.T) {
	l := New(0, 0, errFull).SetSize(800, 100)
	for l.Resize(&Hold{Client: Client{"flood", "hot"}}, 1) == nil {
	}
	for i := 0; l.Resize(&Hold{Client: Client{"flood", strconv.Itoa(i)}}, 1) == nil; i++ {
	}
	if held := l.Held(); held != 850 || l.Resize(&Hold{Client: Client{"depot", "own"}}, 50) != nil {
		t.Errorf("the flood holds %d, and its other tables should have had just half of the spare room", held)
	}
}

func TestAWaiterThatFitsPassesThoseThatDoNot(t *testing.T) {
	r := Room{Size: 32, Spare: 5}
	ask := func(c Client) *Hold {
		h := &Hold{Client: c, Request: new(Request)}
		r.ask(h, 1)
		return h
	}
	for range 200 {
		ask(Client{"flood", "hot"})
	}
	for i := range 20 {
		ask(Client{"flood", strconv.Itoa(i)})
	}
	reader := ask(Client{"reader", "own"})
	for range 5 * StalledAfter / 2 / lookEvery {
		r.stalled(time.Now())
		for h := r.next(); h != nil; h = r.next() {
			if h == reader {
				return
			}
		}
	}
	t.Errorf("the reader still waits, with %d places taken", r.used)
}

// Each of the flood's waiters has given up and asked again since the last one was served, so they have all asked for one turn.
func TestWaitersThatAskAgainDoNotHoldUpAnotherToken(t *testing.T) {
	r, flood := &Room{Size: 1}, make([]*Hold, 100)
	held := &Hold{Client: Client{Token: "flood"}}
	r.ask(held, 1)
	for range 2 {
		for i, h := range flood {
			if h != nil {
				r.giveUp(h)
			}
			flood[i] = &Hold{Client: held.Client}
			r.ask(flood[i], 1)
		}
	}
	serve := func() *Hold {
		r.set(held, 0)
		held = r.next()
		return held
	}
	serve()
	depot := &Hold{Client: Client{Token: "depot"}}
	r.ask(depot, 1)
	for passed := 0; serve() != depot; passed++ {
		if passed == 1 {
			t.Fatal("the flood is served twice before another token's one request")
		}
	}
}
