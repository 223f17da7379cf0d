package auth

import (
	"fmt"
	"strings"
	"time"
	"unique"
)

// grant is what a node remembers of a token. It is small, because every node holds them all.
type grant struct {
	names    string // the token's name, and then its producer
	shared   unique.Handle[shared]
	expires  int64 // in Unix microseconds; zero for never
	nameSize uint8
	right    Right
}

// shared is the part of a grant that like tokens have in common.
type shared struct {
	tables string // joined by commas; empty for all
	makers makers
}

func grantOf(t *Token) grant {
	g := grant{names: t.Name + t.Producer, nameSize: uint8(len(t.Name)), right: t.Right, shared: unique.Make(shared{strings.Join(t.Tables, ","), t.makers})}
	if !t.Expires.IsZero() {
		g.expires = t.Expires.UnixMicro()
	}
	return g
}

func (g grant) expired(now time.Time) bool { return g.expires != 0 && now.UnixMicro() >= g.expires }

// size is about the most memory that the grant takes, with its place in the map.
func (g grant) size() int { return 108 + len(g.names) + len(g.shared.Value().tables) }

func (g grant) identity() Identity {
	id := Identity{Name: g.names[:g.nameSize], Producer: g.names[g.nameSize:]}
	if g.expires != 0 {
		id.Expires = time.UnixMicro(g.expires)
	}
	return id
}

func (g grant) allows(right Right, tbl string) error {
	if !g.right.includes(right) {
		return fmt.Errorf("%w: it needs the right to %s, and token %s may only %s", ErrForbidden, right, g.identity().Name, g.right)
	}
	if tbl == "" || g.shared.Value().tables == "" {
		return nil
	}
	for allowed := range strings.SplitSeq(g.shared.Value().tables, ",") {
		if allowed == tbl {
			return nil
		}
	}
	return fmt.Errorf("%w: token %s is limited to some tables", ErrForbidden, g.identity().Name)
}
