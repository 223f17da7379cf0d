/*
 * One Kafka producer's batches for one partition (table/stream.go, kafka/order, and the rulings on
 * streams in write/commit). The producer has two batches in flight. It may send them again through any
 * node while the earlier copies are still on their way, and it starts a new generation after a failure.
 *
 * Turns are left out, as in gc.pml: a holder's ruling is one step, on a copy that is current, which
 * group.pml shows. A batch has one record. The topic's name may pass between two tables.
 *
 * A connection is reduced to what it knows of a batch: whether it leads, which means that the producer
 * had its answers to all earlier batches when it sent this one.
 */
#include "guards.pml"

mtype:guard = {
	follows_end, repeat_check, generation_fences, only_leader_fails, name_compare,
	former_tables, former_fences, only_leader_resumes, resume_in_new_table, resumes_before, head_first,
	same_name_since, resume_after_wrap, only_next_generation, midway_goes_on
};
hidden byte lands_once, in_order, no_gap, answers_true, no_needless_refusal, all_served, in_bounds;

#ifndef RETRIES
#define RETRIES 1	/* times that the producer loses its connection, and sends its unanswered batches again */
#endif
#ifndef TIMEOUTS
#define TIMEOUTS 0	/* times that it gives up on all its unanswered batches, which may still land */
#endif
#ifndef WRAPS
#define WRAPS 0		/* 1: at a timeout its generation may go more than half way round */
#endif
#ifndef LONG_DELAYS
#define LONG_DELAYS 0	/* 1: a copy of a batch may be on its way for all that time */
#endif
#ifndef BAD
#define BAD 0		/* the set of records whose batches no node takes */
#endif
#ifndef MOVES
#define MOVES 0		/* times that the name passes to the other table */
#endif
#ifndef RECORDS
#define RECORDS 3
#endif
#define IN_FLIGHT 2
#define COPIES 4	/* on their way at once, heard or not */
#define GENERATIONS 8
#define MAX_AGAIN 3

/* Rows do not wrap around here. Generations do, and compare by the shorter way round. */
#define place(generation, row) ((generation) * 8 + (row))
#define generation_of(p) ((p) / 8)
#define row_of(p) ((p) % 8)
#define before(p, q) (generation_of(p) == generation_of(q) -> (p) < (q) : \
	has(generation_fences) && (GENERATIONS + generation_of(q) - generation_of(p)) % GENERATIONS < GENERATIONS / 2)
/* Only the next generation is surely new. */
#define ahead(p, end) (generation_of(p) == generation_of(end) || !has(only_next_generation) || !has(generation_fences) -> !before(p, end) : \
	generation_of(p) == (generation_of(end) + 1) % GENERATIONS)
#define follows(p, end) ((p) == (end) || row_of(p) == 0 && generation_of(p) != generation_of(end) && ahead(p, end))

/* The catalog. */
typedef Table {
	byte version;		/* of the stream's last write; 0: the table does not know the stream */
	byte end;
	byte at[RECORDS]	/* the dedup index: 1 + the place at which each record landed, or 0 */
};
Table tables[2];
byte moves;		/* each one raises the generation of both tables' roots */
#define named(when) ((when) % 2)
byte landed;
byte newest, newest_moves;	/* 1 + the place of the last batch that landed, and when */

/* One attempt at a batch. */
mtype:stage = { sent, reading_head, asking_own, asking_former, queued, done, again, failed, superseded };
typedef Attempt {
	mtype:stage stage;	/* 0: none */
	byte record, first;
	bool leads, heard;	/* heard: the producer still listens to its connection */
	bool late;		/* its own table's stream has passed it, so it is refused unless it is in the other */
	byte moves;		/* when its node looked the name up */
	byte head, resumes	/* its table's version before the search; ResumesBefore */
};
Attempt attempt[COPIES];

/* The producer has answers for the records below oldest, has sent those below numbered in this generation, and sends next. */
byte oldest, numbered, next;
byte generation, base;	/* base is the record that is row 0 */
/* Its connection has asked for the oldest batch again, since that one's generation seemed over at this version. */
byte asked_before, asked_moves;
byte retries, timeouts, agains;
hidden byte k, m;

#define own(a) tables[named(a.moves)]
#define former(a) tables[1 - named(a.moves)]
#define holds(t, a) (t.at[a.record] == a.first + 1)
/* The stream has got beyond the batch's place. */
#define passed(t, a, since) (t.version > 0 && t.version >= (since) && !ahead(a.first, t.end))

inline discard(a) {
	a.stage = 0; a.record = 0; a.first = 0; a.leads = false; a.heard = false; a.late = false;
	a.moves = 0; a.head = 0; a.resumes = 0
}

inline finish(a, outcome) {
	if
	:: a.heard -> a.stage = outcome; a.resumes = 0
	:: else -> discard(a)
	fi
}

/* The producer stops listening. What it has sent goes on without it. */
inline start_over() {
	next = oldest;
	for (k : 0 .. COPIES - 1) {
		attempt[k].heard = false;
		if
		:: attempt[k].stage == done || attempt[k].stage == again || attempt[k].stage == failed || attempt[k].stage == superseded ->
			discard(attempt[k])
		:: else
		fi
	};
	skip	/* a step must not end in a loop */
}

inline forget_asking() { asked_before = 0; asked_moves = 0; agains = 0 }

/* It numbers all its unanswered records afresh. */
inline new_generation(distance) {
	generation = (generation + distance) % GENERATIONS;
	base = oldest;
	numbered = oldest;
	forget_asking();
	start_over()
}

inline send_again() {
	agains++;
	check(in_bounds, agains <= MAX_AGAIN + timeouts + moves);
	start_over()
}

inline land(a) {
	check(lands_once, !among(landed, a.record));
	check(in_order, landed < bit(a.record));
	check(no_gap, row_of(a.first) == 0 || among(landed, a.record - 1));
	landed = landed | bit(a.record);
	newest = a.first + 1;
	newest_moves = moves;
	own(a).version++;
	own(a).end = a.first + 1;
	own(a).at[a.record] = a.first + 1;
	finish(a, done)
}

#define may_land(a) (own(a).version < a.resumes || follows(a.first, own(a).end) && own(a).version > 0 || \
	own(a).version == 0 && row_of(a.first) == 0 || !has(follows_end))
#define stale(a) (a.moves != moves && has(name_compare))
#define repeat(a) (passed(own(a), a, a.resumes) && has(repeat_check))
#define blocked(a) (a.stage == queued && !stale(a) && !repeat(a) && !may_land(a))
#define first_free(n) (attempt[n].stage == 0 && (n < 1 || attempt[0].stage != 0) && \
	(n < 2 || attempt[1].stage != 0) && (n < 3 || attempt[2].stage != 0))

active [COPIES] proctype Batch() {
#define me attempt[_pid]
end:	do
	:: d_step { first_free(_pid) && next < RECORDS && next < oldest + IN_FLIGHT ->
		me.stage = sent; me.heard = true; me.record = next; me.first = place(generation, next - base); me.leads = (next == oldest);
		me.resumes = (me.leads -> asked_before : 0);
		me.moves = (me.leads -> asked_moves : 0);
		next++;
		numbered = (next > numbered -> next : numbered)
	}

	/* A node reads the batch and looks the name up. A cached name is as one that moves just after the lookup. */
	:: d_step { me.stage == sent ->
		me.resumes = (me.moves == moves -> me.resumes : 0);
		me.moves = moves;
		if
		:: among(BAD, me.record) -> finish(me, failed)
		:: else -> me.stage = (moves == 0 -> queued : reading_head)
		fi
	}

	/* The name has had another table, so the batch is looked for in both. */
	:: d_step { me.stage == reading_head -> me.head = own(me).version; me.stage = asking_own }
	/* A connection that has landed an earlier batch as a new one, with no move since, need not look. */
	:: d_step { me.stage == reading_head && newest > 0 && before(newest - 1, me.first) && (newest_moves == me.moves || !has(same_name_since)) ->
		me.stage = queued
	}
	:: d_step { me.stage == asking_own ->
		if
		:: passed(own(me), me, 0) && holds(own(me), me) -> finish(me, done)
		:: else ->
			me.stage = asking_former;
			me.late = passed(own(me), me, 0)
		fi
	}
	:: d_step { me.stage == asking_former ->
		me.head = (has(head_first) -> me.head : own(me).version);
		m = me.late || passed(former(me), me, 0) && has(former_fences);
		me.late = false;
		if
		:: passed(former(me), me, 0) && holds(former(me), me) && has(former_tables) -> finish(me, done)
		:: else ->
			if
			:: m && me.resumes == 0 -> finish(me, superseded)
			:: else ->
				if
				:: row_of(me.first) > 0 && (me.leads || !has(only_leader_resumes)) && has(resume_in_new_table) ->
					me.resumes = (has(resumes_before) -> me.head + 1 : 255)
				:: else
				fi;
				me.head = 0;
				me.stage = queued
			fi
		fi
	}

	/* The holder's ruling. */
	:: d_step { me.stage == queued && !blocked(me) ->
		if
		:: stale(me) -> finish(me, again)
		:: !stale(me) && repeat(me) && holds(own(me), me) -> finish(me, done)
		:: !stale(me) && repeat(me) && !holds(own(me), me) -> me.head = own(me).version; finish(me, superseded)
		:: else -> land(me)
		fi
	}

	/* One that no one waits for may end at any time. One that holds up its connection is asked for again. */
	:: d_step { me.stage != 0 && !me.heard -> discard(me) }
	:: d_step { me.heard && me.record == oldest && !me.leads && blocked(me) -> send_again() }

	/* The producer gets its answers in order. */
	:: d_step { me.stage == done && me.record == oldest ->
		check(answers_true, among(landed, oldest));
		oldest++;
		forget_asking();
		discard(me)
	}
	:: d_step { me.stage == again && me.record == oldest -> send_again() }
	:: d_step { me.stage == superseded && me.record == oldest ->
		check(no_needless_refusal, has(resume_after_wrap) && (row_of(me.first) == 0 || has(midway_goes_on)) || !me.leads);
		asked_before = (row_of(me.first) == 0 || me.leads -> me.head + 1 : 0);
		asked_moves = (asked_before > 0 -> me.moves : 0);
		send_again()
	}
	:: d_step { me.stage == failed && me.record == oldest -> oldest++; new_generation(1) }
	/* Without the guard, it hears of the failure on another connection, before its answer to the batch before. */
	:: d_step { me.stage == failed && !has(only_leader_fails) && generation == 0 -> new_generation(1) }
	od
}

#define on_its_way(n) (attempt[n].stage != 0)
#define any(what) (what(0) || what(1) || what(2) || what(3))

active proctype World() {
	do
	:: d_step { retries < RETRIES && next > oldest -> retries++; forget_asking(); start_over() }
	:: d_step { timeouts < TIMEOUTS && numbered > oldest -> timeouts++; oldest = numbered; new_generation(1) }
	/* A producer whose records keep timing out starts one generation after another. */
	:: d_step { WRAPS && timeouts < TIMEOUTS && (!any(on_its_way) || LONG_DELAYS) ->
		timeouts++; oldest = numbered; new_generation(GENERATIONS / 2 + 1)
	}
	:: d_step { moves < MOVES -> moves++ }
	:: atomic { !any(enabled) -> check(all_served, oldest == RECORDS); break }
	od
}
