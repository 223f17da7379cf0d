package limit

import (
	"hash/maphash"
	"math/bits"
)

// Client is who is charged for something: a token, working on a table. Either may be empty.
type Client struct{ Token, Table string }

// Ledger says how much of one thing each token and each table holds. It remembers only those that
// hold some, so the number of tokens does not matter. The zero value is empty.
type Ledger struct {
	total          int64
	tokens, tables map[key]holding
	clients        map[key]int64
	// These are the sums of the squares of what each token holds, and each table.
	tokenSquares, tableSquares float64
}

// key stands for a name. To compare the names themselves would take two more misses of the cache for each of a million tokens.
// No client knows the seed, and two names that had one key by chance would only be charged together.
type key uint64

var seed = maphash.MakeSeed()

func keyOf(name string) key { return key(maphash.String(seed, name)) }

func (c Client) keys() (token, table, both key) {
	token, table = keyOf(c.Token), keyOf(c.Table)
	return token, table, token + key(bits.RotateLeft64(uint64(table), 1))
}

// holding is what one token holds over all tables, or one table over all tokens.
type holding struct {
	held    int64
	squares float64 // of its clients' parts
}

// Add charges c with n, or gives back that much if n is negative.
func (l *Ledger) Add(c Client, n int64) {
	if l.clients == nil {
		l.tokens, l.tables, l.clients = map[key]holding{}, map[key]holding{}, map[key]int64{}
	}
	token, table, both := c.keys()
	before := l.clients[both]
	if before+n == 0 {
		delete(l.clients, both)
	} else {
		l.clients[both] = before + n
	}
	l.tokenSquares += add(l.tokens, token, n, growth(before, n))
	l.tableSquares += add(l.tables, table, n, growth(before, n))
	l.total += n
	if l.total == 0 {
		l.tokenSquares, l.tableSquares = 0, 0 // so that rounding errors do not add up
	}
}

// add returns by how much the square of the holding has grown.
func add(holdings map[key]holding, of key, n int64, squares float64) float64 {
	h := holdings[of]
	if h.held+n == 0 {
		delete(holdings, of)
	} else {
		holdings[of] = holding{h.held + n, h.squares + squares}
	}
	return growth(h.held, n)
}

func growth(held, n int64) float64 { return float64(n) * float64(2*held+n) }

// Total returns what all hold together.
func (l *Ledger) Total() int64 { return l.total }

// Token returns what a token holds.
func (l *Ledger) Token(token string) int64 { return l.tokens[keyOf(token)].held }

// Tokens returns how many tokens hold some.
func (l *Ledger) Tokens() int { return len(l.tokens) }

// Table returns what is held for a table.
func (l *Ledger) Table(table string) int64 { return l.tables[keyOf(table)].held }

func (l *Ledger) client(c Client) int64 {
	_, _, both := c.keys()
	return l.clients[both]
}

// Large reports whether c, with n more, is among the largest holders. This is the rule of fairness:
// when something is short, they wait or are refused, and the others do not.
//
// A holder is large if it has over three quarters of the typical holding, which is the mean weighted by
// size: the sum of the squares over the total. One flood among thousands of depots sets that mean
// alone, and where all hold equally much, all are large.
//
// The shortage is put down to tokens or to tables, whichever have the larger typical holding. Within
// a large token, a table that holds far less than its others is spared, and so is such a token within a
// large table. So a flood is told from the other tables of its token, and from the other tokens of its table.
func (l *Ledger) Large(c Client, n int64) bool {
	token, table, both := c.keys()
	group, squares := l.tokens[token], l.tokenSquares
	if l.tableSquares > squares {
		group, squares = l.tables[table], l.tableSquares
	}
	own, part := l.clients[both]+n, 0.25
	if own == 1 {
		part = 0.75 // No one can hold less than one place, so among a few places that is far less than two.
	}
	return exceeds(group.held+n, 0.75, l.total, squares) && exceeds(own, part, group.held, group.squares)
}

// exceeds reports whether held is more than this part of the typical holding.
func exceeds(held int64, part float64, total int64, squares float64) bool {
	return total == 0 || float64(held)*float64(total) > part*squares
}
