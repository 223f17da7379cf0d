/*
 * Classic turns: a node claims the turn, swaps its own write in and lets the turn go.
 * Swaps time out and arrive late.
 */
#define SHARED false
#include "turn.pml"

mtype:guard = { resend_unknown, look_after_refusal, parent_in_turn };
hidden byte lands_once, answers_true, no_needless_refusal;

#ifndef WRITERS
#define WRITERS 7	/* the set of nodes that write */
#endif
#ifndef TWICE
#define TWICE 0		/* the set of those that write a second time */
#endif
#ifndef TIMEOUTS
#define TIMEOUTS 0	/* 1: one swap may time out */
#endif

inline after_view(n) { skip }

Swap swap[N];
Swap late;		/* the copy that timed out */
byte timeouts;
byte done[N];		/* how many of a node's writes have been answered */
byte early[N];		/* without parent_in_turn: the head at the time of the claim */
byte landed, denied;	/* sets of writes: in the table; answered "not written" */

#define writes(n) (among(WRITERS, n) + among(TWICE, n))
#define unserved(n) (done[n] < writes(n))
#define current(n) bit(n + N * done[n])

inline land(s) {
	move_head(s);
	check(lands_once, (landed & s.attempts) == 0);
	check(answers_true, (denied & s.attempts) == 0);
	landed = landed | s.attempts
}

/* A refused holder keeps its turn for another go, unless its ticket will never do. */
inline end_swap(n) {
	if
	:: swap[n].attempts != current(n) || swap[n].t < head_ticket -> drop(node[n].own)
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

	:: d_step { runs(me) && node[me].own.t == 0 && done[me] < writes(me) ->
		early[me] = (has(parent_in_turn) -> 0 : head);
		claim(me, node[me].own);
		answer(me)
	}

	:: d_step { holds(me) && !node[me].swapping ->
		m = (has(parent_in_turn) -> head : early[me]);
		prepare(swap[me], me, m, current(me))
	}

	/* The swap arrives, whatever has become of its sender. */
	:: d_step { swap[me].t != 0 ->
		if
		:: accepts(swap[me]) -> land(swap[me]); done[me]++
		:: else ->
			check(no_needless_refusal, view > 0 || timeouts > 0 || WITHOUT != nothing && has(parent_in_turn));
			/* No copy can land now, so a look at the table settles the matter. */
			done[me] = done[me] + (has(look_after_refusal) && (landed & swap[me].attempts) != 0);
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
