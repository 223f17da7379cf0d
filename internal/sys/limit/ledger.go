package limit

// Client is who is charged for something: a token, working on a table. Either may be empty.
type Client struct{ Token, Table string }

// Ledger says how much of one thing each token and each table holds. It remembers only those that
// hold some, so the number of tokens does not matter. The zero value is empty.
type Ledger struct {
	total          int64
	tokens, tables map[string]holding
	clients        map[Client]int64
	// These are the sums of the squares of what each token holds, and each table.
	tokenSquares, tableSquares float64
}

// holding is what one token holds over all tables, or one table over all tokens.
type holding struct {
	held    int64
	squares float64 // of its clients' parts
}

// Add charges c with n, or gives back that much if n is negative.
func (l *Ledger) Add(c Client, n int64) {
	if l.clients == nil {
		l.tokens, l.tables, l.clients = map[string]holding{}, map[string]holding{}, map[Client]int64{}
	}
	before := l.clients[c]
	if before+n == 0 {
		delete(l.clients, c)
	} else {
		l.clients[c] = before + n
	}
	l.tokenSquares += add(l.tokens, c.Token, n, growth(before, n))
	l.tableSquares += add(l.tables, c.Table, n, growth(before, n))
	l.total += n
	if l.total == 0 {
		l.tokenSquares, l.tableSquares = 0, 0 // so that rounding errors do not add up
	}
}

// add returns by how much the square of the holding has grown.
func add(holdings map[string]holding, key string, n int64, squares float64) float64 {
	h := holdings[key]
	if h.held+n == 0 {
		delete(holdings, key)
	} else {
		holdings[key] = holding{h.held + n, h.squares + squares}
	}
	return growth(h.held, n)
}

func growth(held, n int64) float64 { return float64(n) * float64(2*held+n) }

// Total returns what all hold together.
func (l *Ledger) Total() int64 { return l.total }

// Token returns what a token holds.
func (l *Ledger) Token(token string) int64 { return l.tokens[token].held }

// Table returns what is held for a table.
func (l *Ledger) Table(table string) int64 { return l.tables[table].held }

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
	group, squares := l.tokens[c.Token], l.tokenSquares
	if l.tableSquares > squares {
		group, squares = l.tables[c.Table], l.tableSquares
	}
	own, part := l.clients[c]+n, 0.25
	if own == 1 {
		part = 0.75 // No one can hold less than one place, so among a few places that is far less than two.
	}
	return exceeds(group.held+n, 0.75, l.total, squares) && exceeds(own, part, group.held, group.squares)
}

// exceeds reports whether held is more than this part of the typical holding.
func exceeds(held int64, part float64, total int64, squares float64) bool {
	return total == 0 || float64(held)*float64(total) > part*squares
}
