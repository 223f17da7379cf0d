package limit

import (
	"strconv"
	"testing"
)

func TestWhoIsALargeHolder(t *testing.T) {
	// A crowd is so many clients that each hold as much. An empty token or table stands for one of each client's own.
	type crowd struct {
		Client
		clients int
		each    int64
	}
	depots := crowd{Client{"", "hot"}, 300, 1}
	for _, c := range []struct {
		name         string
		crowds       []crowd
		large, small []Client
	}{
		{"one token floods one of its tables", []crowd{{Client{"t", ""}, 400, 2}, {Client{"t", "a"}, 1, 1000}},
			[]Client{{"t", "a"}}, []Client{{"t", "7"}, {"t", "new"}}},
		{"one token spreads over many tables", []crowd{depots, {Client{"t", ""}, 400, 5}},
			[]Client{{"t", "7"}}, []Client{{"7", "hot"}, {"new", "7"}}},
		{"one token floods a table that others use", []crowd{depots, {Client{"t", "hot"}, 1, 1000}},
			[]Client{{"t", "hot"}}, []Client{{"7", "hot"}, {"t", "other"}}},
		{"many tokens wait for one table", []crowd{depots, {Client{}, 100, 1}},
			[]Client{{"7", "hot"}, {"new", "hot"}}, []Client{{"7", "7"}, {"new", "new"}}},
		{"two floods", []crowd{depots, {Client{"a", "a"}, 1, 1000}, {Client{"b", "b"}, 1, 700}},
			[]Client{{"a", "a"}, {"b", "b"}}, []Client{{"7", "hot"}}},
		{"all hold equally much", []crowd{{Client{}, 30000, 1}}, []Client{{"7", "7"}, {"new", "new"}}, nil},
	} {
		var l Ledger
		each := func(sign int64) {
			for _, crowd := range c.crowds {
				for i := range crowd.clients {
					client := crowd.Client
					for _, name := range []*string{&client.Token, &client.Table} {
						if *name == "" {
							*name = strconv.Itoa(i)
						}
					}
					l.Add(client, sign*crowd.each)
				}
			}
		}
		each(1)
		for i, client := range append(c.large, c.small...) {
			if got := l.Large(client, 1); got != (i < len(c.large)) {
				t.Errorf("%s: is %v large? %t", c.name, client, got)
			}
		}
		if each(-1); len(l.clients)+len(l.tokens)+len(l.tables) > 0 {
			t.Errorf("%s: clients that hold nothing are remembered", c.name)
		}
	}
}
