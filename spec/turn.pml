/*
 * The layer that classic.pml and shared.pml stand on: views, joins, evictions,
 * Ricart-Agrawala turns at one group of tables (internal/write/turn),
 * and the catalog's compares.
 *
 * There is no time. Any process may wait for any number of steps, which covers pauses,
 * lagging views and slow or re-sent messages. Messages arrive in any order.
 */
#include "guards.pml"

mtype:guard = {
	defer_waiting, defer_holding, defer_swapping, counter_follows, ack_names_ticket, ask_joiner,
	strangers_wait, strangers_kept, fence_first, forget_fenced,
	alive_compare, view_compare, head_compare, ticket_compare
};
hidden byte one_holder, all_acknowledged, holder_alive, one_chain, tickets_rise, all_served, in_bounds;

#ifndef FOUNDERS
#define FOUNDERS 3	/* members at the start */
#endif
#ifndef JOINERS
#define JOINERS 0	/* a node that rejoins is a joiner too: it has a new incarnation */
#endif
#ifndef EVICTIONS
#define EVICTIONS 0	/* of dead nodes or, wrongly, of running ones */
#endif
#ifndef VICTIMS
#define VICTIMS 15	/* the set of nodes that may be evicted; a search with one eviction can be split by it */
#endif
#ifndef TAKEOVERS
#define TAKEOVERS 0	/* 1: a joiner may also evict any of the members, or all, in the step that admits it */
#endif
#ifndef REPEATS
#define REPEATS 0	/* messages that arrive twice */
#endif
#ifndef PROMPT_ACKS
#define PROMPT_ACKS 0	/* 1: an acknowledgment arrives in the step that sends it; README.md says why no run is lost */
#endif
#define N (FOUNDERS + JOINERS)
#define MAX_COUNTER 14

#define ticket(counter, n) ((counter) * N + (n))
#define counter_of(t) ((t) / N)

/* The catalog. */
byte members[JOINERS + EVICTIONS + 1];	/* of each view, by its number */
byte view;
byte head, head_ticket;	/* the group head: a sequence number and a ticket */
#define alive(n) among(members[view], n)

typedef Claim {
	byte t;		/* 0: none */
	byte answered;	/* the peers it no longer waits for */
	byte acked	/* for the checks: the peers that really acknowledged this ticket */
};

typedef Node {
	byte seen;		/* the newest view it knows */
	byte counter;
	Claim own, renewal;	/* only shared turns renew */
	byte last;		/* the highest ticket claimed; kept only in shared turns */
	/* Sets of counters, one for each peer: its claims that wait here; messages on their way here. */
	short deferred[N], claims[N], acks[N];
	bool swapping
};
Node node[N];
byte running;
byte evictions, repeats, joined;

#define runs(n) among(running, n)
#define peers(n) (members[node[n].seen] & ~bit(n))
/* A message is worth keeping unless its receiver has stopped, or has seen its sender evicted. */
#define reaches(n, to) (runs(to) && (among(members[node[to].seen], n) || node[to].seen < node[n].seen))
#define awaited(n) (has(forget_fenced) -> peers(n) : peers(n) | members[0] & ~bit(n))
#define complete(n, c) (c.t != 0 && (awaited(n) & ~c.answered) == 0)
#define holds(n) (complete(n, node[n].own) || complete(n, node[n].renewal))
#define lower(c, other) (c.t != 0 && c.t < (other))
#define defers(n, other) (has(defer_swapping) && node[n].swapping || \
	lower(node[n].own, other) && (holds(n) -> has(defer_holding) : has(defer_waiting)))

hidden byte k, m, scratch;	/* used within single steps only */

inline ask(n, whom, tk) {
	for (k : 0 .. N - 1) {
		if
		:: among(whom, k) && (has(strangers_wait) -> reaches(n, k) : runs(k)) -> node[k].claims[n] = node[k].claims[n] | bit(counter_of(tk))
		:: else
		fi
	}
}

inline claim(n, c) {
	node[n].counter++;
	check(in_bounds, node[n].counter <= MAX_COUNTER);
	c.t = ticket(node[n].counter, n);
	node[n].last = (SHARED -> c.t : 0);
	ask(n, peers(n), c.t)
}

inline drop(c) { c.t = 0; c.answered = 0; c.acked = 0 }

inline observe(n, tk) {
	if
	:: runs(n) && has(counter_follows) && node[n].counter < counter_of(tk) -> node[n].counter = counter_of(tk)
	:: else
	fi
}

inline note_ack(n, p, c, counter) {
	if
	:: c.t == ticket(counter, n) -> c.answered = c.answered | bit(p); c.acked = c.acked | bit(p)
	:: c.t != ticket(counter, n) && c.t != 0 && !has(ack_names_ticket) -> c.answered = c.answered | bit(p)
	:: else
	fi
}

/* The head's ticket is forgotten once no node has a lower one, or can take one. */
inline forget_head_ticket() {
	scratch = (SHARED && joined == JOINERS);
	for (k : 0 .. N - 1) {
		scratch = scratch && (!runs(k) || node[k].counter >= counter_of(head_ticket) && !lower(node[k].own, head_ticket))
	}
	head_ticket = (scratch -> 0 : head_ticket)
}

/* Ends every step of a node: acknowledges each claim that it need not defer any more. */
inline answer(n) {
	for (k : 0 .. N - 1) {
		scratch = 1;
		do
		:: node[n].deferred[k] >= bit(scratch) && !defers(n, ticket(scratch, k)) ->
#if PROMPT_ACKS
			if
			:: among(node[n].deferred[k], scratch) && among(peers(k), n) ->
				note_ack(k, n, node[k].own, scratch);
				note_ack(k, n, node[k].renewal, scratch)
			:: else
			fi;
#else
			node[k].acks[n] = (runs(k) -> node[k].acks[n] | node[n].deferred[k] & bit(scratch) : 0);
#endif
			node[n].deferred[k] = node[n].deferred[k] & ~bit(scratch);
			scratch++
		:: else -> break
		od
	}
	scratch = 0;
	for (k : 0 .. N - 1) {
		scratch = scratch + (alive(k) && (holds(k) || node[k].swapping))
	}
	check(one_holder, scratch <= 1);
	forget_head_ticket()
}

/* Takes the oldest or the newest message of a set into m, and leaves it there if it is to repeat. */
inline take(set, newest, again) {
	m = (newest -> MAX_COUNTER : 1);
	do
	:: among(set, m) -> break
	:: else -> m = (newest -> m - 1 : m + 1)
	od;
	if
	:: again -> repeats++
	:: else -> set = set & ~bit(m)
	fi
}

/* A claim from outside the view stays in the inbox until the view catches up. */
#define hears_claim(n, p) (node[n].claims[p] != 0 && \
	(among(peers(n), p) || !has(strangers_wait) || !has(strangers_kept)))

inline on_claim(n, p, newest, again) {
	take(node[n].claims[p], newest, again);
	scratch = ticket(m, p);
	if
	:: has(strangers_kept) || among(peers(n), p) ->
		observe(n, scratch);
		node[n].last = (SHARED && scratch > node[n].last -> scratch : node[n].last);
		node[n].deferred[p] = node[n].deferred[p] | bit(m)
	:: else
	fi;
	answer(n)
}

inline on_ack(n, p, newest, again) {
	take(node[n].acks[p], newest, again);
	note_ack(n, p, node[n].own, m);
	note_ack(n, p, node[n].renewal, m);
	answer(n)
}

inline adjust(n, c, before) {
	if
	:: c.t != 0 && has(ask_joiner) -> ask(n, peers(n) & ~(before), c.t)
	:: c.t != 0 && !has(ask_joiner) -> c.answered = c.answered | (peers(n) & ~(before))
	:: else
	fi;
	c.answered = c.answered & peers(n);
	c.acked = c.acked & peers(n)
}

/* Forgets what a node knew, so that states which differ only in that are one. */
inline halt(n) {
	running = running & ~bit(n);
	node[n].seen = 0; node[n].counter = 0; node[n].last = 0; node[n].swapping = false;
	drop(node[n].own); drop(node[n].renewal);
	for (k : 0 .. N - 1) {
		node[n].deferred[k] = 0; node[n].claims[k] = 0; node[n].acks[k] = 0
	}
}

#define lags(n) (runs(n) && node[n].seen < view)

inline on_view(n) {
	m = peers(n);
	node[n].seen++;
	if
	:: !among(members[node[n].seen], n) -> halt(n)
	:: else ->
		adjust(n, node[n].own, m);
		adjust(n, node[n].renewal, m);
		for (k : 0 .. N - 1) {
			if
			:: among(m & ~peers(n), k) -> node[n].deferred[k] = 0; node[n].claims[k] = 0; node[n].acks[k] = 0
			:: else
			fi
		}
		answer(n)
	fi;
	after_view(n)
}

#define several(set) (((set) & ((set) - 1)) != 0)
#define FROM(n, p) \
	:: d_step { hears_claim(n, p) -> on_claim(n, p, false, false) } \
	:: d_step { hears_claim(n, p) && several(node[n].claims[p]) -> on_claim(n, p, true, false) } \
	:: d_step { hears_claim(n, p) && repeats < REPEATS -> on_claim(n, p, false, true) } \
	:: d_step { node[n].acks[p] != 0 -> on_ack(n, p, false, false) } \
	:: d_step { several(node[n].acks[p]) -> on_ack(n, p, true, false) } \
	:: d_step { node[n].acks[p] != 0 && repeats < REPEATS -> on_ack(n, p, false, true) } \
	:: d_step { !has(fence_first) && node[n].own.t != 0 && among(peers(n) & ~node[n].own.answered, p) -> \
		node[n].own.answered = node[n].own.answered | bit(p); answer(n) }

/* The steps that a node takes in every mode, as options of its loop. */
#define TURN_STEPS(n) \
	:: d_step { lags(n) -> on_view(n) } \
	FROM(n, (n + 1) % N) FROM(n, (n + 2) % N) FROM_FOURTH(n)
#if N > 3
#define FROM_FOURTH(n) FROM(n, (n + 3) % N)
#else
#define FROM_FOURTH(n)
#endif

/* A swap on its way to the catalog, where it may arrive at any later time. */
typedef Swap {
	byte t;		/* 0: none */
	byte under;	/* the holder's view */
	byte parent;
	byte attempts;	/* the set of attempts that it lands */
	byte acked	/* for the checks */
};
#define holder_of(s) (s.t % N)

inline prepare(s, n, from, what) {
	s.t = node[n].own.t; s.under = node[n].seen; s.parent = from; s.attempts = what;
	s.acked = node[n].own.acked | bit(n);
	node[n].swapping = true
}
inline copy(to, s) { to.t = s.t; to.under = s.under; to.parent = s.parent; to.attempts = s.attempts; to.acked = s.acked }
inline discard(s) { s.t = 0; s.under = 0; s.parent = 0; s.attempts = 0; s.acked = 0 }

/*
 * The catalog's transaction. One compare of the view covers both the holder's life and the
 * joiners; the model can weaken it in two steps, to show that each half is needed.
 */
#define accepts(s) ( \
	(!has(alive_compare) || alive(holder_of(s)) && (!has(view_compare) || s.under == view)) && \
	(!has(head_compare) || s.parent == head) && \
	(!has(ticket_compare) || s.t >= head_ticket))

inline move_head(s) {
	check(holder_alive, alive(holder_of(s)));
	check(all_acknowledged, (members[view] & ~s.acked) == 0);
	check(one_chain, s.parent == head);
	check(tickets_rise, s.t >= head_ticket);
	head++;
	head_ticket = s.t
}

/* A refusal brings the catalog's view and head with it. */
inline learn_from_refusal(n) {
	observe(n, head_ticket);
	do
	:: lags(n) -> on_view(n)
	:: else -> break
	od
}

inline found() {
	members[0] = bit(FOUNDERS) - 1;
	running = members[0]
}

/*
 * The detector may name anyone at any time. The victim runs on unaware, or never takes another
 * step, which is a crash: the check at rest does not wait for fenced nodes.
 */
inline evict(n) {
	evictions++;
	view++;
	members[view] = members[view - 1] & ~bit(n)
}

/* A joiner's counter starts at zero, below every ticket in use. */
inline join() {
	m = FOUNDERS + joined;
	joined++;
	view++;
	members[view] = members[view - 1] | bit(m);
	node[m].seen = view;
	running = running | bit(m)
}

/*
 * A node that was locked out takes the view for its side (member/outside.go). The model lets it pick
 * any members to remove, so nothing depends on the records by which the code picks them.
 */
#define count(set) (among(set, 0) + among(set, 1) + among(set, 2) + among(set, 3))
#define may_remove(set) (joined < JOINERS && ((set) & ~(members[view] & VICTIMS)) == 0 && evictions + count(set) <= EVICTIONS)
inline replace_view(set) {
	evictions = evictions + count(set);
	join();
	members[view] = members[view] & ~(set)
}

#if TAKEOVERS
#define TAKE_OVER(set) :: d_step { may_remove(set) -> replace_view(set) }
#else
#define TAKE_OVER(set)
#endif

#define EVICT(n) :: d_step { evictions < EVICTIONS && alive(n) && among(VICTIMS, n) -> evict(n) }
#define MEMBER_STEPS \
	:: d_step { joined < JOINERS -> join() } \
	TAKE_OVER(1) TAKE_OVER(2) TAKE_OVER(3) TAKE_OVER(4) TAKE_OVER(5) TAKE_OVER(6) TAKE_OVER(7) \
	EVICT(0) EVICT(1) EVICT(2) EVICT(3)

/* No live node has a step left. Node n is process n. */
#define rests(n) (!alive(n) || !enabled(n))
#define at_rest (rests(0) && rests(1) && rests(2) && rests(3))

/* At rest, no live node has a write unanswered, waits with a claim or keeps a peer waiting. */
#define CHECK_AT_REST d_step { \
	for (m : 0 .. N - 1) { \
		check(all_served, !alive(m) || !unserved(m) && (node[m].own.t == 0 || holds(m)) && node[m].renewal.t == 0); \
		for (k : 0 .. N - 1) { check(all_served, !alive(m) || node[m].deferred[k] == 0) } \
	}; \
	skip }
