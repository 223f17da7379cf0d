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
	since_follows_load, holder_gone, swap_ignores_uploads, handover_ignores_uploads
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
#define EXTRA_CLAIMS 0	/* a holder renews, an invited node claims, or an origin loses patience early */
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
byte extra_claims;

#define unserved(n) (runs(n) && among(WRITERS & ~answered & ~uploading, n))
#define entitled(n, set) (has(origin_compare) -> (set) & members[node[n].seen] : (set))
#define oldest(set) (among(set, 0) -> 0 : (among(set, 1) -> 1 : 2))
#define successor(n) (among(DISSENTERS, n) && (members[node[n].seen] & 6) != 0 -> \
	oldest(members[node[n].seen] & 6) : oldest(members[node[n].seen]))
#define knows_holder(n) (node[n].last != 0 && (among(members[node[n].seen], node[n].last % N) || !has(follow_the_living)))
#define end_of_line(n) (knows_holder(n) -> node[n].last % N : (among(IMPATIENT, n) -> n : successor(n)))
/* Nodes can disagree for good about the successor. So whoever is forwarded to may be it. */
#define orphaned(n) (has(holder_gone) && !knows_holder(n))
#define serves(n) (end_of_line(n) == n || orphaned(n))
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
inline after_view(n) {
	forwards[n] = (runs(n) -> entitled(n, forwards[n]) : 0);
	marked[n] = marked[n] & forwards[n];
	if
	:: !runs(n) -> with[n] = N; queue[n] = 0; known[n] = 0; known_head[n] = 0; usable[n] = 0; answered = answered | bit(n)
	:: else
	fi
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
	:: runs(with[n]) && (among(members[node[with[n]].seen], n) || node[with[n]].seen < node[n].seen || !has(origin_compare)) ->
		forwards[with[n]] = forwards[with[n]] | bit(n);
		marked[with[n]] = marked[with[n]] | (orphaned(n) && with[n] != n && (node[n].last != 0 || repeat)) << n
	:: else	/* It would never be read. */
	fi
}

/* A load brings the group head with it. If that is news, the other table's copy may be stale. */
inline load(n, table) {
	usable[n] = (known_head[n] < head && has(since_follows_load) -> 0 : usable[n]) | bit(table);
	known_head[n] = head;
	known[n] = (has(names_follow_head) -> known[n] & of_tables(usable[n]) | landed & of_table(table) : known[n])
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
		:: entitled(me, marked[me]) != 0 && node[me].own.t == 0 -> claim_again(me)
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
	:: d_step { runs(me) && queue[me] != 0 && serves(me) && node[me].own.t == 0 -> claim_again(me) }

	:: d_step { may_swap(me) && serves(me) && among(tables_of(queue[me]) & ~usable[me], 0) -> load(me, 0) }
	:: d_step { may_swap(me) && serves(me) && among(tables_of(queue[me]) & ~usable[me], 1) -> load(me, 1) }

	:: d_step { may_swap(me) && serves(me) && (queue[me] & of_tables(usable[me])) != 0 &&
			!held_up(me, swap_ignores_uploads) ->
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

	:: d_step { swap[me].t != 0 ->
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
			usable[me] = usable[me] & ~tables_of(swap[me].attempts);
			known[me] = (has(names_follow_head) -> known[me] & of_tables(usable[me]) : known[me]);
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

active proctype World() {
	d_step { found() }
	do
	MEMBER_STEPS
	TIMER(0) TIMER(1) TIMER(2)
	:: d_step { uploading != 0 -> uploading = 0 }
	:: atomic { at_rest -> CHECK_AT_REST; break }
	od
}
