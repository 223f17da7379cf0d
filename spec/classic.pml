/*
 * Classic turns: a node claims the turn, swaps its own write in and lets the turn go.
 * Swaps time out and arrive late. A write that has waited long is also given to the nodes ahead in the line.
 */
#define SHARED false
#include "turn.pml"

mtype:guard = { resend_unknown, look_after_refusal, parent_in_turn, look_for_forwarded, forward_exposes, origin_compare };
hidden byte origin_alive, lands_once, answers_true, no_needless_refusal;

#ifndef WRITERS
#define WRITERS 7	/* the set of nodes that write */
#endif
#ifndef TWICE
#define TWICE 0		/* the set of those that write a second time */
#endif
#ifndef TIMEOUTS
#define TIMEOUTS 0	/* 1: one swap may time out */
#endif
#ifndef FORWARDS
#define FORWARDS 0	/* the set of writes that may become overdue */
#endif

inline after_view(n) { skip }

Swap swap[N];
Swap late;		/* the copy that timed out */
byte timeouts;
byte done[N];		/* how many of a node's writes have been answered */
byte early[N];		/* without parent_in_turn: the head at the time of the claim */
byte landed, denied;	/* sets of writes: in the table; answered "not written" */
byte forwarded;		/* the writes that have been given to other nodes */
byte exposed;		/* the overdue writes that their origins know to have been forwarded or swapped */
byte forwards[N], given[N];	/* on their way to each node; in its queue */

#define writes(n) (among(WRITERS, n) + among(TWICE, n))
#define unserved(n) (done[n] < writes(n))
#define current(n) bit(n + N * done[n])
#define own_write(n) (unserved(n) -> current(n) : 0)
#define writes_of(nodes) ((nodes) | (nodes) << N)

inline land(s) {
	move_head(s);
	check(origin_alive, (s.attempts & ~writes_of(members[view])) == 0);
	check(lands_once, (landed & s.attempts) == 0);
	check(answers_true, (denied & s.attempts) == 0);
	landed = landed | s.attempts
}

/* A refused holder keeps its turn for another go, unless its ticket will never do. */
inline end_swap(n) {
	if
	:: (swap[n].attempts & own_write(n)) == 0 || swap[n].t < head_ticket -> drop(node[n].own)
	:: else
	fi;
	discard(swap[n]);
	node[n].swapping = false;
	answer(n)
}

active [N] proctype Writer() {
#define me _pid
end:	do
	TURN_STEPS(me)

	:: d_step { runs(me) && node[me].own.t == 0 && (own_write(me) | given[me]) != 0 ->
		early[me] = (has(parent_in_turn) -> 0 : head);
		claim(me, node[me].own);
		answer(me)
	}

	:: d_step { holds(me) && !node[me].swapping ->
		/* A forwarded write may have been landed by any of the nodes that had it. */
		m = (has(look_for_forwarded) -> landed & forwarded : 0);
		done[me] = done[me] + ((own_write(me) & m) != 0);
		given[me] = given[me] & ~m & (has(origin_compare) -> writes_of(members[node[me].seen]) : 255);
		exposed = exposed | own_write(me) & FORWARDS;
		m = own_write(me) | given[me];
		if
		:: m != 0 -> scratch = (has(parent_in_turn) -> head : early[me]); prepare(swap[me], me, scratch, m)
		:: else -> drop(node[me].own); answer(me)
		fi
	}

	:: d_step { (own_write(me) & FORWARDS & ~forwarded) != 0 && node[me].own.t != 0 && !holds(me) ->
		forwarded = forwarded | current(me);
		exposed = (has(forward_exposes) -> exposed | current(me) : exposed);
		for (k : 0 .. N - 1) {
			forwards[k] = forwards[k] | among(peers(me) & ~node[me].own.answered, k) * current(me)
		};
		skip	/* a step must not end in a loop */
	}
	:: d_step { runs(me) && forwards[me] != 0 -> given[me] = given[me] | forwards[me]; forwards[me] = 0 }

	/* The origin gives up. It says "not written" only of a write that has been nowhere else. */
	:: d_step { runs(me) && (own_write(me) & FORWARDS) != 0 -> denied = denied | current(me) & ~exposed; done[me]++ }

	/* The swap arrives, whatever has become of its sender. */
	:: d_step { swap[me].t != 0 ->
		if
		:: accepts(swap[me]) ->
			land(swap[me]);
			done[me] = done[me] + ((swap[me].attempts & own_write(me)) != 0);
			given[me] = given[me] & ~swap[me].attempts
		:: else ->
			check(no_needless_refusal, view > 0 || timeouts > 0 || WITHOUT != nothing && has(parent_in_turn));
			/* No copy can land now, so a look at the table settles the matter. */
			done[me] = done[me] + (has(look_after_refusal) && (landed & swap[me].attempts & own_write(me)) != 0);
			learn_from_refusal(me)
		fi;
		end_swap(me)
	}

	/* The swap times out with a copy still on its way. The holder sends it again, unchanged. */
	:: d_step { swap[me].t != 0 && runs(me) && timeouts < TIMEOUTS ->
		timeouts++;
		copy(late, swap[me]);
		if
		:: has(resend_unknown)
		:: else -> denied = denied | swap[me].attempts; done[me]++; end_swap(me)
		fi
	}
	od
}

active proctype World() {
	d_step { found() }
	do
	MEMBER_STEPS
	:: d_step { late.t != 0 ->
		if
		:: accepts(late) -> land(late)
		:: else
		fi;
		discard(late)
	}
	:: atomic { at_rest -> CHECK_AT_REST; break }
	od
}
