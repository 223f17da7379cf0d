/*
 * Group commit under a turn (internal/write/commit). Origins forward their durable entries to
 * the live owner of the highest ticket or, if there is none, to a successor that they compute.
 * The holder keeps its turn until another claim comes, renews it under a second ticket, loads
 * each of the group's two tables when it needs it, and checks idempotency keys itself.
 *
 * A load is one step here, and so is a swap with its answer. group.pml takes them apart.
 *
 * Node n is the origin of attempt n. All attempts in SAME_NAME are racing attempts of one write.
 */
#define SHARED true
#include "turn.pml"

mtype:guard = {
	name_check, batch_check, names_follow_head, repeat_waits_for_swap, try_compare,
	origin_compare, yield_turn, renewal_waits, follow_the_living, forward_again,
	unbroken_follows_head, holder_gone, swap_ignores_uploads, handover_ignores_uploads,
	trial_first, claim_when_vacant, relieve_unfit
};
hidden byte lands_once, answers_true, one_original, origin_alive;

#ifndef WRITERS
#define WRITERS 7
#endif
#ifndef SAME_NAME
#define SAME_NAME 3
#endif
#ifndef SECOND_TABLE
#define SECOND_TABLE 4	/* the attempts that write to table 1 and not to table 0 */
#endif
#ifndef EXTRA_CLAIMS
#define EXTRA_CLAIMS 0	/* a holder renews, a node with fewer turns claims, or an origin loses patience early */
#endif
#ifndef DISSENTERS
#define DISSENTERS 0	/* the nodes that think node 0 holds another group, and so pass it over as successor */
#endif
#ifndef IMPATIENT
#define IMPATIENT 0	/* the nodes that claim at once when they know no holder, as any node may */
#endif
#ifndef UPLOADING
#define UPLOADING 0	/* the attempts that node 0 is still uploading. Its PUT may hang for ever. */
#endif
#ifndef TRIALS
#define TRIALS 0	/* 1: a takeover waits for a trial swap, and is off if another claim comes first */
#endif
#ifndef HUNG
#define HUNG 0		/* the nodes whose swaps and trials are never answered, though they answer their peers */
#endif
#ifndef UNFIT
#define UNFIT 0		/* 1: node 0 may become unfit, and then swaps nothing more */
#endif

#ifndef CUT_OFF
#define CUT_OFF 0	/* 1: the one node in VICTIMS stops once both others have seen it evicted; see README.md */
#endif
#if (HUNG || UNFIT) && !TRIALS
#error HUNG and UNFIT need TRIALS
#endif

#define of_table(t) ((t) -> SECOND_TABLE : 7 & ~SECOND_TABLE)
#define tables_of(set) ((((set) & of_table(0)) != 0) | (((set) & of_table(1)) != 0) << 1)
#define of_tables(set) (among(set, 0) * of_table(0) | among(set, 1) * of_table(1))

/* The attempts that share a name with any in a set. */
#define namesakes(set) (((set) & SAME_NAME) != 0 -> (set) | SAME_NAME : (set))

byte uploading = UPLOADING;
byte with[N] = N;	/* where each origin last forwarded its entry; N: nowhere yet */
byte forwards[N];	/* on their way to each node */
byte marked[N];		/* those of them that say that the holder is gone */
byte queue[N];		/* the attempts that wait for each node's next swap */
byte known[N], known_head[N];	/* each node's copy of the landed attempts, and the newest group head it knows */
byte usable[N];		/* the set of tables whose copy is known to be as of that head */
Swap swap[N];
byte landed;		/* the attempts that are in a table */
byte answered, originals;	/* the attempts told "durable"; of those, told "not a duplicate" */
byte overtaking[N];	/* 1 + the last ticket when a node began to wait for its trial; 0: it does not wait */
byte unfit;
byte extra_claims;

#define unserved(n) (runs(n) && among(WRITERS & ~answered & ~uploading, n))
#define entitled(n, set) (has(origin_compare) -> (set) & members[node[n].seen] : (set))
#define oldest(set) (among(set, 0) -> 0 : (among(set, 1) -> 1 : 2))
#define successor(n) ((among(DISSENTERS, n) || unfit) && (members[node[n].seen] & 6) != 0 -> \
	oldest(members[node[n].seen] & 6) : oldest(members[node[n].seen]))
#define knows_holder(n) (node[n].last != 0 && (among(members[node[n].seen], node[n].last % N) || !has(follow_the_living)))
#define end_of_line(n) (knows_holder(n) -> node[n].last % N : (among(IMPATIENT, n) -> n : successor(n)))
/* Nodes can disagree for good about the successor. So whoever is forwarded to may be it. */
#define orphaned(n) (has(holder_gone) && !knows_holder(n))
#define serves(n) (end_of_line(n) == n || orphaned(n) || overtaking[n] != 0)
/* A trial takes time, as any step may. So for an ordinary claim it only matters whether it is ever answered. */
#define passes_trial(n) (!among(HUNG, n) || !has(trial_first))
#define may_take_over(n) (node[n].renewal.t == 0 && (node[n].last == 0 || node[n].last % N != n))
#define held_up(n, guard) (n == 0 && uploading != 0 && !has(guard))
#define may_swap(n) (complete(n, node[n].own) && !node[n].swapping)
#define asked(n) (node[n].deferred[(n + 1) % N] + node[n].deferred[(n + 2) % N] != 0)

/* Answers attempts from a node's copy. A lost answer only makes the origin forward again. */
inline acknowledge(n, set) {
	for (k : 0 .. N - 1) {
		if
		:: among(set, k) && unserved(k) ->
			check(answers_true, (landed & namesakes(bit(k))) != 0);
			answered = answered | bit(k);
			with[k] = N;
			originals = originals | (has(try_compare) -> known[n] & bit(k) : bit(k));
			check(one_original, !several(originals & SAME_NAME))
		:: else
		fi
	};
	skip	/* a step must not end in a loop */
}

/* Forgets what can never be read again, so that states which differ only in that are one. */
inline forget_halted(n) {
	with[n] = N; forwards[n] = 0; marked[n] = 0; queue[n] = 0; overtaking[n] = 0;
	known[n] = 0; known_head[n] = 0; usable[n] = 0;
	answered = answered | bit(n)
}

#define VICTIM (VICTIMS / 2)
#define victim_unheard (node[(VICTIM + 1) % N].seen > 0 && node[(VICTIM + 2) % N].seen > 0)

inline after_view(n) {
	forwards[n] = entitled(n, forwards[n]);
	marked[n] = marked[n] & forwards[n];
	if
	:: !runs(n) -> forget_halted(n)
	:: else
	fi;
#if CUT_OFF
	if
	:: victim_unheard -> halt(VICTIM); forget_halted(VICTIM); discard(swap[VICTIM])
	:: else
	fi
#endif
}

/* Heads are only ever compared with the newest. So that one is numbered 1, and all older ones 0. */
inline renumber_heads() {
	head = 1;
	for (k : 0 .. N - 1) { known_head[k] = 0; swap[k].parent = 0 }
}

inline claim_again(n) {
	if
	:: node[n].own.t == 0 -> claim(n, node[n].own)
	:: else -> claim(n, node[n].renewal)
	fi;
	answer(n)
}

inline take_over(n) {
	if
	:: TRIALS && may_take_over(n) -> overtaking[n] = node[n].last + 1
	:: !TRIALS && node[n].own.t == 0 -> claim_again(n)
	:: else
	fi
}

/* The second ticket, if any, takes the place of the first. */
inline release(n) {
	node[n].own.t = node[n].renewal.t;
	node[n].own.answered = node[n].renewal.answered;
	node[n].own.acked = node[n].renewal.acked;
	drop(node[n].renewal);
	answer(n)
}

/*
 * An origin that knows no holder marks its forward to a peer (HolderGone). If it has never heard of
 * a ticket it marks only a repeat, so that a node that has just joined gives the holder time.
 */
inline forward(n, repeat) {
	with[n] = end_of_line(n);
	if
	:: (has(origin_compare) -> reaches(n, with[n]) : runs(with[n])) ->
		forwards[with[n]] = forwards[with[n]] | bit(n);
		marked[with[n]] = marked[with[n]] | (orphaned(n) && with[n] != n && (node[n].last != 0 || repeat)) << n
	:: else
	fi
}

/* A load or a refusal brings the group head with it. If that is news, any copy may be stale. */
inline observe_head(n) {
	usable[n] = (known_head[n] < head && has(unbroken_follows_head) -> 0 : usable[n]);
	known_head[n] = head;
	known[n] = (has(names_follow_head) -> known[n] & of_tables(usable[n]) : known[n])
}

inline load(n, table) {
	observe_head(n);
	usable[n] = usable[n] | bit(table);
	known[n] = (has(names_follow_head) -> known[n] | landed & of_table(table) : known[n])
}

active [N] proctype Writer() {
#define me _pid
#define target end_of_line(me)
end:	do
	TURN_STEPS(me)

	/* An origin forwards whenever the end of the line moves, wherever else its entry may be. */
	:: d_step { unserved(me) && with[me] != target -> forward(me, false) }
	/* It also repeats the forward; here only when that would make a difference. */
	:: d_step { unserved(me) && with[me] == target && has(forward_again) && runs(target) &&
			(serves(target) || orphaned(me) && node[target].own.t == 0) &&
			!among(forwards[target] | queue[target], me) ->
		forward(me, true)
	}

	/* A forward from outside the view waits, as a claim does. */
	:: d_step { runs(me) && entitled(me, forwards[me]) != 0 ->
		if
		:: entitled(me, marked[me]) != 0 -> take_over(me)
		:: else
		fi;
		m = entitled(me, forwards[me]);
		forwards[me] = forwards[me] & ~m;
		marked[me] = marked[me] & ~m;
		queue[me] = (serves(me) -> queue[me] | m : 0);
		m = (has(repeat_waits_for_swap) -> 0 : m & namesakes(swap[me].attempts));
		acknowledge(me, m)
	}
	:: d_step { runs(me) && queue[me] != 0 && !serves(me) -> queue[me] = 0 }
	:: d_step { runs(me) && queue[me] != 0 && serves(me) && node[me].own.t == 0 && passes_trial(me) -> claim_again(me) }

	/* The trial is answered. */
	:: d_step { overtaking[me] != 0 && passes_trial(me) ->
		m = overtaking[me] - 1;
		overtaking[me] = 0;
		if
		:: m == node[me].last && may_take_over(me) -> claim_again(me)
		:: else
		fi
	}
	/* A successor that fails its trial never claims. Only here does a write depend on its origin's timeout. */
	:: d_step { unserved(me) && !knows_holder(me) && among(HUNG & ~bit(me), with[me]) && has(claim_when_vacant) &&
			may_take_over(me) && overtaking[me] == 0 ->
		take_over(me)
	}
	/* No message asks a successor to relieve an unfit holder. It works that out, and claims. */
	:: d_step { runs(me) && unfit && me != 0 && knows_holder(me) && target == 0 && successor(me) == me && has(relieve_unfit) &&
			may_take_over(me) && overtaking[me] == 0 ->
		take_over(me)
	}

	:: d_step { may_swap(me) && serves(me) && among(tables_of(queue[me]) & ~usable[me], 0) -> load(me, 0) }
	:: d_step { may_swap(me) && serves(me) && among(tables_of(queue[me]) & ~usable[me], 1) -> load(me, 1) }

	:: d_step { may_swap(me) && serves(me) && (queue[me] & of_tables(usable[me])) != 0 &&
			!held_up(me, swap_ignores_uploads) && !among(unfit, me) ->
		m = entitled(me, queue[me]);
		scratch = (has(name_check) -> m & namesakes(known[me]) & of_tables(usable[me]) : 0);
		acknowledge(me, scratch);
		queue[me] = m & ~scratch;
		/* Of several attempts of one write only the first goes in. The others stay, and become repeats. */
		m = queue[me] & SAME_NAME;
		m = (has(batch_check) -> queue[me] & ~(m & (m - 1)) : queue[me]) & of_tables(usable[me]);
		if
		:: m != 0 -> prepare(swap[me], me, known_head[me], m)
		:: else
		fi
	}

	:: d_step { swap[me].t != 0 && !among(HUNG, me) ->
		node[me].swapping = false;
		if
		:: accepts(swap[me]) ->
			move_head(swap[me]);
			check(origin_alive, (swap[me].attempts & ~members[view]) == 0);
			check(lands_once, (namesakes(landed) & swap[me].attempts) == 0 && !several(swap[me].attempts & SAME_NAME));
			/* Each record follows the last that the holder knows of in its table. */
			scratch = landed & ~known[me] & of_tables(tables_of(swap[me].attempts));
			check(one_chain, scratch == 0 || !has(names_follow_head));
			landed = landed | swap[me].attempts;
			known[me] = known[me] | swap[me].attempts;
			renumber_heads();
			known_head[me] = head
		:: else ->
			if
			:: runs(me) -> observe_head(me)
			:: else
			fi;
			learn_from_refusal(me);
			if
			:: swap[me].t < head_ticket -> release(me)
			:: else
			fi
		fi;
		discard(swap[me]);
		answer(me)
	}

	:: d_step { may_swap(me) && asked(me) && has(yield_turn) && !held_up(me, handover_ignores_uploads) -> release(me) }

	:: d_step { runs(me) && node[me].renewal.t != 0 && !node[me].swapping &&
			(complete(me, node[me].renewal) || !has(renewal_waits)) ->
		node[me].renewal.answered = peers(me);
		release(me)
	}
	od
}

#define TIMER(n) \
	:: d_step { extra_claims < EXTRA_CLAIMS && runs(n) && (node[n].last != 0 || unserved(n)) && node[n].renewal.t == 0 -> \
		extra_claims++; claim_again(n) }

/* All that the stopped victim could still have done to the others is to tell them of a write that has landed. */
#define LATE_ANSWER(n) \
	:: d_step { CUT_OFF && victim_unheard && unserved(n) && (landed & namesakes(bit(n))) != 0 -> \
		answered = answered | bit(n); with[n] = N; originals = originals | landed & bit(n) }

active proctype World() {
	d_step { found() }
	do
	MEMBER_STEPS
	TIMER(0) TIMER(1) TIMER(2)
	LATE_ANSWER(0) LATE_ANSWER(1) LATE_ANSWER(2)
	:: d_step { unfit < UNFIT -> unfit = 1 }
	:: d_step { uploading != 0 -> uploading = 0 }
	:: atomic { at_rest -> CHECK_AT_REST; break }
	od
}
