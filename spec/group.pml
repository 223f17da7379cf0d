/*
 * One holder's copies of the two tables in a group (copies.go, draft.go and judge.go in
 * internal/write/commit). A swap compares only the group head, so the holder must know that each
 * copy it uses is the table as of that head. An answer other than "landed" has no swap to prove
 * it, so it waits until the catalog has answered a request that was sent after the entry came.
 * Here loads, swaps and their answers all take time, and overtake each other.
 *
 * Turns are left out. Holders affect each other only through the catalog, so all the others
 * are one rival whose swaps are correct. It swaps between two turns of our holder, or at any
 * time once our holder is fenced.
 *
 * Attempts 0 and 1 write to table 0, and attempts 2 and 3 to table 1.
 */
#include "guards.pml"

mtype:guard = {
	head_compare, resend_unknown, atomic_load, unbroken_follows_head, passed_swap_follows_head, missed_swap,
	load_never_rewinds, copy_kept_while_loading, record_applied_once, head_waits_for_swap, head_record_kept,
	refusal_tells_head, refusal_tells_epoch, reload_for_epoch, epoch_with_head, known_follows_load,
	answer_waits_for_check, check_sent_later, stale_repeat, naming_alone, head_before_name,
	after_waits, after_in_record, ack_tells_sequence, doubt_after_death
};
hidden byte one_chain, lands_once, answers_true, right_table, in_order, all_served, no_needless_reload, in_bounds;

#ifndef HANDOVERS
#define HANDOVERS 0	/* swaps by the rival */
#endif
#ifndef SILENT
#define SILENT 0	/* 1: the holder may never hear of those, so only safety is checked */
#endif
#ifndef RELOADS
#define RELOADS 0	/* loads of a copy that seems good, as when it was not good when they were asked for */
#endif
#ifndef DROPS
#define DROPS 0		/* copies dropped to save memory */
#endif
#ifndef TIMEOUTS
#define TIMEOUTS 0	/* 1: one swap may time out */
#endif
#ifndef CLOSES
#define CLOSES 0	/* 1: the epoch of the attempts in OLD may close */
#endif
#ifndef EVICTIONS
#define EVICTIONS 0	/* 1: our holder may be fenced */
#endif
#ifndef TRIMS
#define TRIMS 0		/* times that a table's old records are deleted */
#endif
#ifndef REPEAT
#define REPEAT 0	/* 1: attempts 2 and 3 are of one write, and the rival may drop their table; 2: and neither is our own */
#endif
#ifndef NAMING
#define NAMING 0	/* 1: attempt 3 gives its table a name, which another table may take first */
#endif

/* Each fault may cost one refusal. More would be a holder that is not learning. */
#define MAX_REFUSALS (HANDOVERS + TIMEOUTS + CLOSES + EVICTIONS + NAMING)

/* Sets of attempts. */
#define FIRST 1		/* a stream's write */
#define SECOND 2	/* its next one */
#define OLD 1		/* in a pack of an older epoch than the rest */
#define OWN (REPEAT == 2 -> 0 : 4)	/* our holder is also their origin */
#define TWINS ((REPEAT > 0) * 12)
#define RENAME (NAMING * 8)
#define DROP 16		/* the rival's drop of table 1, which raises its generation */
#define DOUBT 32	/* no attempt: it waits for a check as they do, and no copy is current meanwhile */
#define of_table(t) ((t) -> 28 : 3)

/* The catalog. */
byte sequence;		/* the group head */
byte records[2] = 1;	/* the set of each table's versions that still have a record */
byte landed;
bool closed, fenced, name_taken;
byte version[2];	/* for the checks: the catalog has no key for a table's head */
#define newest(set) ((set) >= 4 -> 2 : ((set) >= 2 -> 1 : 0))

typedef Copy {
	bool present, valid;
	byte as_of, missed, version, names
};
/* The answer to a load, on its way back. */
typedef Load {
	bool present, closed;
	byte as_of, version, names
};
typedef Swap {
	byte attempts;	/* 0: none */
	byte parent;
	byte version[2];	/* of each table's record; 0: it has none */
	bool reversed	/* SECOND is listed before FIRST */
};

/* The holder. */
byte head, unbroken, known;
Copy copy[2];
#define CHECK 2		/* the load that reads only the group head */
#define SWAP 3
Load load[3];
bool read_closed, heard_closed;	/* what a load has shown of the epoch; what anything has */
/*
 * The code stamps its requests and its entries. Here are the same facts as sets: the entries for which
 * no later request has been answered, and for each request in flight, those that came before it.
 */
byte unchecked, covers[4];
byte queue;
bool reversed;		/* SECOND is queued before FIRST */
Swap swap, late;
mtype:answer = { accepted, view_moved, head_moved, epoch_closed, name_refused };
mtype:answer answer;	/* the swap's answer, on its way back */
byte answer_head;
bool settling;		/* it knows that it is fenced */

byte forwarded, denied;
byte after_drop;	/* for the checks: the queued attempts that began after their table was dropped */
byte refusals;
byte handovers, reloads, drops, timeouts, trims;
byte torn;		/* without atomic_load: the loads that have yet to read the group head */
hidden byte t, m, batch;

#define swapping (swap.attempts != 0)
#define follows(t) (copy[t].valid && copy[t].as_of >= unbroken && copy[t].as_of >= copy[t].missed)
#define current(t) (follows(t) && known <= head && (unchecked & DOUBT) == 0)

/* The rulings on the queued attempts, in the order in which the code tries them. */
#define NAMES (copy[0].names | copy[1].names)
#define JUDGED (queue & (current(0) * 3 | current(1) * 12))
#define REPEATS ((NAMES & TWINS) != 0 -> TWINS & ~NAMES : 0)
#define STALE ((NAMES & DROP) != 0 -> 12 & ~(has(stale_repeat) -> 0 : REPEATS) : 0)
#define DEAD (settling * OWN | (has(epoch_with_head) -> read_closed : heard_closed) * OLD)
#define REFUSED ((REPEATS | STALE | DEAD) & ~NAMES)
#define RELOAD ((heard_closed && has(reload_for_epoch)) * OLD & ~(NAMES | DEAD))
#define BLOCKED (has(after_waits) && (NAMES & (FIRST | SECOND)) == 0 -> SECOND : 0)
#define WAITING (has(answer_waits_for_check) -> unchecked : 0)

inline clear_copy(c) { c.present = false; c.valid = false; c.as_of = 0; c.missed = 0; c.version = 0; c.names = 0 }
inline clear_load(l) { l.present = false; l.closed = false; l.as_of = 0; l.version = 0; l.names = 0 }
inline discard(s) { s.attempts = 0; s.parent = 0; s.version[0] = 0; s.version[1] = 0; s.reversed = false }

#define lacks_name(s) (name_taken && (s.attempts & RENAME) != 0)
#define verdict(s) (fenced -> view_moved : \
	(lacks_name(s) && !has(head_before_name) -> name_refused : \
	(has(head_compare) && s.parent != sequence -> head_moved : \
	(closed && (s.attempts & OLD) != 0 -> epoch_closed : \
	(lacks_name(s) -> name_refused : accepted)))))

inline add_record(table) {
	version[table]++;
	records[table] = records[table] | bit(version[table])
}

inline note_landed(set) {
	check(answers_true, (denied & (set)) == 0);
	name_taken = name_taken || ((set) & RENAME) != 0;
	landed = landed | (set);
	sequence++
}

inline land(s) {
	for (t : 0 .. 1) {
		if
		:: s.version[t] != 0 -> check(one_chain, s.version[t] == version[t] + 1); add_record(t)
		:: else
		fi
	}
	check(lands_once, (landed & s.attempts) == 0 && (!REPEAT || ((landed | s.attempts) & TWINS) != TWINS));
	check(right_table, (landed & DROP) == 0 || s.version[1] == 0);
	check(in_order, (s.attempts & SECOND) == 0 || (landed & FIRST) != 0 || (s.attempts & FIRST) != 0 && !s.reversed);
	note_landed(s.attempts)
}

inline uncover(set) {
	covers[0] = covers[0] & ~(set); covers[1] = covers[1] & ~(set);
	covers[CHECK] = covers[CHECK] & ~(set); covers[SWAP] = covers[SWAP] & ~(set)
}

/* From now on, only the answer to a new request counts for these. */
inline stamp(set) {
	unchecked = unchecked | (set);
	uncover(set)
}

inline dequeue(set) {
	queue = queue & ~(set);
	unchecked = unchecked & (queue | DOUBT);
	uncover(~unchecked);
	after_drop = after_drop & queue;
	reversed = reversed && (queue & (FIRST | SECOND)) == (FIRST | SECOND)
}
inline acknowledge(set) { check(answers_true, ((set) & ~landed) == 0); dequeue(set) }
inline deny(set) { check(answers_true, ((set) & landed) == 0); denied = denied | (set); dequeue(set) }

/*
 * Forgets what no later comparison can tell apart, so that states which differ only in that are one.
 * unbroken and missed only rise to beyond the present head, and a load that has yet to begin reads no older one.
 */
inline tidy_copy(table) {
	copy[table].valid = follows(table);
	copy[table].as_of = (copy[table].valid -> (copy[table].as_of > head -> copy[table].as_of : head) : 0);
	copy[table].missed = (load[table].present && load[table].as_of < copy[table].missed -> copy[table].missed : 0)
}
#define outdated(t) (load[t].present && load[t].as_of < unbroken)
inline tidy() {
	tidy_copy(0);
	tidy_copy(1);
	unbroken = (outdated(0) || outdated(1) -> unbroken : 0)
}

/* The answer to a request has shown a group head. */
inline observe(shown, request) {
	known = (shown > known && has(known_follows_load) -> shown : known);
	unchecked = unchecked & (has(check_sent_later) -> ~covers[request] : 0);
	uncover(~unchecked);
	covers[request] = 0;
	if
	/* While our swap is in flight, a newer head may be that swap's, and then the other copies are still good. */
	:: shown > head && (!swapping || !has(head_waits_for_swap)) ->
		check(no_needless_reload, handovers + timeouts > 0 || settling);
		head = shown;
		unbroken = (has(unbroken_follows_head) -> head : unbroken)
	:: else
	fi
}

/* Gives a copy its record of the swap that has just become the head. */
inline advance(table, number, set) {
	if
	:: number == copy[table].version + 1 && copy[table].present ||
			number <= copy[table].version && !has(record_applied_once) ->
		copy[table].version++;
		copy[table].names = copy[table].names | (set) & of_table(table)
	:: else ->
		copy[table].missed = (number > copy[table].version && has(missed_swap) -> head : copy[table].missed)
	fi
}

/* The request and the read are one step, since a later read is the same as a later request. */
inline begin(request) {
	load[request].present = true;
	load[request].as_of = sequence;
	covers[request] = unchecked
}

inline begin_load(table) {
	begin(table);
	load[table].version = newest(records[table]);
	load[table].names = landed & of_table(table);
	load[table].closed = closed;
	torn = (has(atomic_load) -> 0 : torn | bit(table))
}

inline end_load(table) {
	observe(load[table].as_of, table);
	if
	:: load[table].version >= copy[table].version || !has(load_never_rewinds) ->
		copy[table].version = load[table].version;
		copy[table].names = load[table].names
	:: else
	fi;
	copy[table].present = true;
	copy[table].valid = true;
	copy[table].as_of = load[table].as_of;
	read_closed = read_closed || load[table].closed;
	heard_closed = heard_closed || read_closed;
	clear_load(load[table]);
	tidy()
}

/* Answers what the copies can answer, and sends the rest in a swap. A table that is not ready holds up no other. */
inline draft(naming) {
	batch = JUDGED;
	m = batch & NAMES;
	acknowledge(m);
	m = batch & REPEATS & ~STALE & ~WAITING;	/* These are told "duplicate". */
	check(right_table, (m & after_drop) == 0);
	m = batch & REFUSED & ~WAITING;
	deny(m);
	copy[0].valid = copy[0].valid && (batch & RELOAD) == 0;
	batch = batch & ~(NAMES | REFUSED | RELOAD);
	/* Without the guard, a predecessor that is only in the queue counts as one in the record. */
	m = (has(after_in_record) -> (batch & FIRST) != 0 && !reversed : ((queue | denied) & FIRST) != 0);
	batch = batch & ~(m -> 0 : BLOCKED);
	batch = (REPEAT && (batch & TWINS) == TWINS -> batch & ~8 : batch);
	batch = (has(naming_alone) -> batch & (naming -> RENAME : ~RENAME) : batch);
	if
	:: batch != 0 ->
		swap.attempts = batch;
		swap.parent = head;
		swap.reversed = reversed && (batch & SECOND) != 0;
		for (t : 0 .. 1) { swap.version[t] = ((batch & of_table(t)) != 0 -> copy[t].version + 1 : 0) }
		covers[SWAP] = unchecked
	:: else
	fi
}

inline on_accepted() {
	head = swap.parent + 1;
	for (t : 0 .. 1) {
		if
		:: swap.version[t] != 0 -> advance(t, swap.version[t], swap.attempts)
		:: else
		fi
	}
	acknowledge(swap.attempts)
}

#define wanted(t) ((queue & of_table(t)) != 0 && !current(t) && !(swapping && follows(t)))
#define LOAD_STEPS(t) \
	:: d_step { !load[t].present && wanted(t) -> begin_load(t) } \
	:: d_step { among(torn, t) -> load[t].as_of = sequence; torn = torn & ~bit(t) } \
	:: d_step { load[t].present && !among(torn, t) -> end_load(t) }

#define ACTIONABLE (JUDGED & ~(REFUSED & WAITING | BLOCKED))

active proctype Holder() {
end:	do
	LOAD_STEPS(0) LOAD_STEPS(1)

	/* No other request is on its way that would show the group head. */
	:: d_step { !swapping && !load[0].present && !load[1].present && !load[CHECK].present &&
			(JUDGED & (REFUSED | BLOCKED) & WAITING) != 0 ->
		begin(CHECK)
	}
	:: d_step { load[CHECK].present -> observe(load[CHECK].as_of, CHECK); clear_load(load[CHECK]); tidy() }

	:: d_step { !swapping && (ACTIONABLE & ~RENAME) != 0 -> draft(false) }
	:: d_step { !swapping && (ACTIONABLE & RENAME) != 0 -> draft(true) }

	:: d_step { swapping && answer == 0 ->
		answer = verdict(swap);
		if
		:: answer == accepted -> land(swap)
		:: else -> refusals++; check(in_bounds, refusals <= MAX_REFUSALS)
		fi;
		answer_head = sequence
	}

	/* A fenced holder would be refused for ever, so it waits to hear of the fence. */
	:: d_step { answer != 0 && answer != view_moved ->
		if
		:: answer == accepted -> on_accepted()
		:: answer == epoch_closed -> heard_closed = heard_closed || has(refusal_tells_epoch)
		/* The refusal does not say whose name it was. The code takes it for the swap's first entry. */
		:: answer == name_refused -> m = swap.attempts & -swap.attempts; deny(m)
		:: else
		fi;
		discard(swap);
		m = (has(refusal_tells_head) -> answer_head : 0);
		observe(m, SWAP);
		answer = 0;
		answer_head = 0;
		tidy()
	}

	/* None of its own attempts can land now. It queues them afresh, and drops everything else. */
	:: d_step { fenced && !settling ->
		settling = true;
		dequeue(~OWN);
		stamp(queue);
		answer = 0;
		answer_head = 0;
		covers[SWAP] = 0;
		discard(swap)
	}
	od
}

/* The others can only land, until the fence, so it makes no difference when they came. */
#define REFUSABLE (CLOSES * OLD | SECOND | TWINS)
#define FORWARD(a) :: d_step { !among(forwarded, a) && !settling -> \
	forwarded = forwarded | bit(a); \
	reversed = reversed || bit(a) == FIRST && (queue & SECOND) != 0; \
	after_drop = after_drop | ((landed & DROP) != 0 -> bit(a) & TWINS : 0); \
	queue = queue | bit(a); \
	stamp(bit(a) & REFUSABLE) }

#define may_land(a) (handovers < HANDOVERS && !among(landed, a) && !(closed && among(OLD, a)) && !(fenced && among(OWN, a)) && \
	(bit(a) != SECOND || (landed & FIRST) != 0) && !(among(RENAME, a) && name_taken) && \
	!(among(TWINS, a) && (landed & (TWINS | DROP)) != 0) && (bit(a) != DROP || REPEAT))
inline rival_lands(a) {
	handovers++;
	add_record((a >= 2));
	note_landed(bit(a))
}

/* The rival's acknowledgment says how far the group has got, and may bring its last swap. */
inline on_ack(a, with_swap) {
	if
	:: with_swap && (head == sequence - 1 || !has(passed_swap_follows_head)) ->
		head = sequence;
		t = (a >= 2);
		advance(t, version[t], bit(a))
	:: else
	fi;
	known = (has(ack_tells_sequence) || head == sequence -> sequence : known);
	tidy()
}

/* A holder that has been fenced hears nothing. If the rival dies, there is only the view to say so. */
#define RIVAL(a) \
	:: d_step { may_land(a) && (fenced || SILENT && !swapping) -> rival_lands(a) } \
	:: d_step { may_land(a) && !swapping && !fenced -> rival_lands(a); on_ack(a, false) } \
	:: d_step { may_land(a) && !swapping && !fenced -> rival_lands(a); on_ack(a, true) } \
	:: d_step { may_land(a) && !swapping && !fenced -> rival_lands(a); stamp(has(doubt_after_death) * DOUBT) }

#define TABLE_STEPS(t) \
	:: d_step { reloads < RELOADS && !load[t].present -> reloads++; begin_load(t) } \
	:: d_step { drops < DROPS && (copy[t].present || copy[t].missed > 0) && (!load[t].present || !has(copy_kept_while_loading)) -> \
		drops++; clear_copy(copy[t]) } \
	:: d_step { trims < TRIMS && version[t] > 0 -> \
		trims++; records[t] = (has(head_record_kept) -> bit(version[t]) : 0) }

/* Only a write whose predecessor has not landed may be left waiting. */
#define stranded (queue & ~((landed & FIRST) == 0 -> SECOND : 0))

active proctype World() {
	do
	FORWARD(0) FORWARD(1) FORWARD(2) FORWARD(3)
	RIVAL(0) RIVAL(1) RIVAL(2) RIVAL(3) RIVAL(4)
	TABLE_STEPS(0) TABLE_STEPS(1)
	:: d_step { CLOSES && !closed -> closed = true }
	:: d_step { closed && !heard_closed -> heard_closed = true }
	:: d_step { EVICTIONS && !fenced -> fenced = true }
	:: d_step { NAMING && !name_taken -> name_taken = true }

	/* The swap times out with a copy still on its way. The holder sends it again, unchanged. */
	:: d_step { swapping && answer == 0 && timeouts < TIMEOUTS ->
		timeouts++;
		late.attempts = swap.attempts; late.parent = swap.parent; late.reversed = swap.reversed;
		late.version[0] = swap.version[0]; late.version[1] = swap.version[1];
		if
		:: has(resend_unknown)
		:: else -> deny(late.attempts); discard(swap)
		fi
	}
	:: d_step { late.attempts != 0 ->
		if
		:: verdict(late) == accepted -> land(late)
		:: else
		fi;
		discard(late)
	}

	:: atomic { !enabled(0) -> check(all_served, stranded == 0 || SILENT); break }
	od
}
