/*
 * A holder that sends swaps behind one in flight (commit/pipeline.go). Each swap has one write, which its draft has judged
 * against those in flight. Copies of swaps and their answers overtake each other, and a copy that has timed out may arrive at any time.
 * The catalog may refuse any swap for good, as when its epoch has closed. Turns are left out: see group.pml.
 */
#include "guards.pml"

mtype:guard = { serial_compare, early_settles_nothing, landed_may_be_followed, copy_follows_head };
hidden byte one_chain, answers_true;

#define SWAPS 4		/* drafted in all; a swap's number is its serial */
#define FLIGHTS 3
#ifndef RESENDS
#define RESENDS 2	/* copies that are sent while another may still arrive */
#endif

/* The catalog. */
byte sequence, serial, landed, closed;

/* What each swap says. */
byte parent[SWAPS + 1], behind[SWAPS + 1];
byte basis[SWAPS + 1];	/* for the checks: the swaps that its draft took to have landed by then */

/* The network. */
byte requests[SWAPS + 1];
mtype:answer = { accepted, too_early, refused };
mtype:answer answer[SWAPS + 1];
byte answer_head[SWAPS + 1];

/* The holder. Its flights are first..last. */
byte head, copy, first = 1, last, resends;
byte given_up;	/* for the checks: the swaps that it has taken to be settled, and that had not landed by then */
hidden byte i;

#define in_flight (first <= last)
#define flights ((bit(last + 1) - 1) & ~(bit(first) - 1))

inline serve(s) {
	requests[s]--;
	if
	:: behind[s] != 0 && sequence < parent[s] -> answer[s] = too_early
	:: else ->
		if
		:: sequence != parent[s] || among(closed, s) || has(serial_compare) && behind[s] != 0 && behind[s] != serial -> answer[s] = refused
		:: else ->
			check(one_chain, basis[s] == landed);
			check(answers_true, !among(given_up, s));
			sequence++; serial = s; landed = landed | bit(s); answer[s] = accepted
		fi
	fi;
	answer_head[s] = sequence
}

inline end_flights(through) {
	given_up = given_up | flights & (bit(through + 1) - 1) & ~landed;
	first = through + 1
}

/* A head that it has not made itself has the copies loaded again. */
inline observe(shown) {
	if
	:: !in_flight && shown > head -> head = sequence; copy = landed
	:: else
	fi
}

inline hear(s) {
	if
	:: s < first
	:: s >= first && answer[s] == accepted && (parent[first] == head || !has(copy_follows_head)) ->
		i = flights & (bit(s + 1) - 1);
		check(answers_true, (i & ~landed) == 0);
		copy = copy | i; head = parent[s] + 1;
		end_flights(s)
	:: s >= first && answer[s] == accepted && parent[first] != head && has(copy_follows_head) -> end_flights(s); observe(answer_head[s])
	:: s == first && (answer[s] == refused || answer[s] == too_early && !has(early_settles_nothing)) ->
		i = (answer_head[s] > parent[s] && has(landed_may_be_followed) -> s : last);
		end_flights(i);
		observe(answer_head[s])
	:: else
	fi;
	answer[s] = 0; answer_head[s] = 0
}

#define STEPS(s) \
	:: d_step { requests[s] > 0 && answer[s] == 0 -> serve(s) } \
	:: d_step { answer[s] != 0 -> hear(s) } \
	:: d_step { answer[s] != 0 -> answer[s] = 0; answer_head[s] = 0 } \
	:: d_step { s >= first && s <= last && resends < RESENDS -> resends++; requests[s]++ } \
	:: d_step { s <= last && closed == 0 -> closed = bit(s) }

active proctype World() {
end:	do
	:: d_step { last < SWAPS && last + 1 - first < FLIGHTS && (!in_flight || parent[first] == head) ->
		parent[last + 1] = (in_flight -> parent[last] + 1 : head);
		behind[last + 1] = (in_flight -> last : 0);
		basis[last + 1] = copy | flights;
		last++;
		requests[last]++
	}
	STEPS(1) STEPS(2) STEPS(3) STEPS(4)
	od
}
