/*
 * Versions that are told before their stamps are stored, and the replay that makes them again (journal/r5-lanes.md).
 *
 * Two uploaders each open a lane, and number each table's convoys in it. A convoy here is one attempt at one of two writes,
 * so there are repeats. A repeat's convoy is empty (journal/r5-skipping-repeats.md), and both holder and replay go past it.
 * The catalog refuses a swap on a wrong head, so all holders are one step, which may land any durable convoy.
 *
 * The catalog may go back to a snapshot, even in the middle of a replay. history.pml shows that a stamp counts only in its own
 * history, and that a catalog which lacks one is refused and restored. So the log is simply an earlier state of the catalog.
 */
#include "guards.pml"

mtype:guard = {
	open_first, opened_in_history, lane_compared, next_in_lane, newest_lane_first, anchor_inherited, change_is_anchor,
	replayed_is_anchor, sent_is_unknown, refusal_waits, refusal_lasts, replay_first, log_before_replay, replay_judges,
	pack_is_recent, reach_is_pinned, gc_after_stamp, one_copy_counts, copy_before_replay,
	replay_skips, skip_is_certain, empty_is_recent, void_lasts, void_is_declared, delete_needs_place, reader_waits
};
hidden byte told_is_kept, answers_true, one_original, nothing_dangles;

#ifndef TABLES
#define TABLES 1
#endif
#ifndef CONVOYS
#define CONVOYS 2
#endif
#ifndef CRASHES
#define CRASHES 2
#endif
#ifndef ALTERATIONS
#define ALTERATIONS 0	/* of the first table */
#endif
#ifndef CLOSINGS
#define CLOSINGS 0	/* 1: the epoch of one convoy may close */
#endif
#ifndef COPIES
#define COPIES 1	/* 2: a pack is in two stores, and one store may be lost */
#endif
#ifndef ORDERED
#define ORDERED 0	/* 1: the second write may land only after the first */
#endif
#ifndef VOIDS
#define VOIDS 0	/* 1: a convoy may declare the one before it void */
#endif
#ifndef DELETES
#define DELETES 0	/* 1: a convoy of the first table may be a placeholder (journal/r5-placeholders.md) */
#endif
#ifndef OTHERS
#define OTHERS 0	/* swaps of other groups */
#endif
#ifndef REACH
#define REACH 0	/* unless 0, a replay reads only the packs that were named so many revisions ago */
#endif

/* A chain is a table's versions as octal digits, the newest last. A digit is a convoy's index plus 1, ALTERED or DELETED. */
#define ALTERED 7
#define DELETED 6
#define PLACEHOLDER 3	/* a write's name */
#define digit(chain, n) ((chain) >> 3 * (n) & 7)
#define count(chain, d) ((digit(chain, 0) == d) + (digit(chain, 1) == d) + (digit(chain, 2) == d) + (digit(chain, 3) == d))
#define startsWith(chain, start) (start == 0 || chain == start || chain >> 3 == start || chain >> 6 == start || chain >> 9 == start)

typedef Catalog {
	short chain[TABLES];
	byte lane[TABLES], number[TABLES];	/* each table's cursor */
	byte anchor[TABLES];
	byte deleted;	/* unless 0, the revision at which a delete has taken a placeholder's place */
	byte revision;
	byte open;	/* the group's lane */
	byte closed;	/* a set of convoys */
	byte pinned	/* 1 more than the revision at which an unfinished replay began */
};
Catalog catalog, snapshot, log, blank;
bool serving = true;
byte crashes, others;

/* The uploaders. A lane's id is the revision at which it was opened. */
byte id[2], openedIn[2], numbered[2 * TABLES];
bool usable[2];

/* The convoys. */
byte made, table[CONVOYS], lane[CONVOYS], number[CONVOYS], write[CONVOYS], generation[CONVOYS], named[CONVOYS];
byte puts[CONVOYS], copies[CONVOYS];
byte voided, jumps;	/* sets: those that a holder has called void, and those that declare the one before them so */
byte condemned;	/* a set, whose deletes are on their way */
bool storeLost;

/* What clients know. */
short told[TABLES];
byte refused;
bool toldOfDelete;

hidden byte i, ok, next, foreseen;

inline copy(to, from) {
	for (i : 0 .. TABLES - 1) {
		to.chain[i] = from.chain[i]; to.lane[i] = from.lane[i]; to.number[i] = from.number[i]; to.anchor[i] = from.anchor[i]
	}
	to.deleted = from.deleted; to.revision = from.revision; to.open = from.open; to.closed = from.closed; to.pinned = from.pinned
}

#define mayAct (serving || !has(replay_first))
#define landed(c) count(catalog.chain[table[c]], c + 1)
/* Without refusal_lasts, a second alteration undoes the first. */
#define generationOf(t) (count(catalog.chain[t], ALTERED) % (has(refusal_lasts) -> 3 : 2))
#define covered(t) (log.revision >= catalog.anchor[t])
#define recent(c, at) (REACH == 0 || named[c] + REACH >= at)
#define LAST (CONVOYS - 1)
#define gave(c, t, name) (landed(c) && table[c] == t && write[c] == name)
#define taken(t, name) (gave(0, t, name) || gave(1, t, name) || gave(LAST, t, name))
#define early(c) (ORDERED && write[c] == 2 && !taken(table[c], 1))
#define refusedForGood(c) (generation[c] < generationOf(table[c]) || taken(table[c], write[c]))
#define empty(c) ((refusedForGood(c) || early(c)) && !among(catalog.closed, c))
#define isDurable(c) (puts[c] == COPIES && copies[c] > 0)
#define found(c) (copies[c] >= (has(one_copy_counts) -> 1 : COPIES) && recent(c, catalog.pinned - 1))

/* Without skip_is_certain, the second write's key is so old that the holder still has it, and a replay does not. */
#define holderPasses(d) (isDurable(d) && (empty(d) || !has(skip_is_certain) && write[d] == 2) && (recent(d, catalog.revision) || !has(empty_is_recent)))
#define replayPasses(d) (found(d) && empty(d) && has(replay_skips))

/* A convoy is next if it lies ahead of its table's cursor, and each one between them is passed or declared void. */
#define ahead(c) (c < made && (lane[c] > catalog.lane[table[c]] || lane[c] == catalog.lane[table[c]] && number[c] > catalog.number[table[c]]))
#define before(d, c) (ahead(d) && table[d] == table[c] && lane[d] == lane[c] && number[d] < number[c])
#define declares(c, d) (among(jumps, c) && number[d] + 1 == number[c])
#define holderClears(d, c) (!before(d, c) || holderPasses(d) || declares(c, d) || !has(void_is_declared) && among(voided, d))
#define replayClears(d, c) (!before(d, c) || replayPasses(d) || declares(c, d))
#define nextForHolder(c) (ahead(c) && holderClears(0, c) && holderClears(1, c))
#define nextForReplay(c) (ahead(c) && replayClears(0, c) && replayClears(1, c))

/* Sets ok to whether the judge, which holders and replays share, admits a convoy. */
inline judge(c) {
	ok = generation[c] == generationOf(table[c]) && !among(catalog.closed, c) && !taken(table[c], write[c]) && !early(c)
}

inline swap(t, version) { catalog.chain[t] = catalog.chain[t] << 3 | (version); catalog.revision++ }
inline pass(c) { catalog.lane[table[c]] = lane[c]; catalog.number[table[c]] = number[c] }
inline anchorIf(t, wanted) { catalog.anchor[t] = (wanted -> catalog.revision : catalog.anchor[t]) }

inline checkAll() {
	check(told_is_kept, !mayAct || !toldOfDelete || catalog.deleted != 0);
	for (i : 0 .. TABLES - 1) {
		check(told_is_kept, !mayAct || startsWith(catalog.chain[i], told[i]))
	}
	for (i : 0 .. CONVOYS - 1) {
		check(answers_true, !(landed(i) && among(refused, i)));
		check(nothing_dangles, !landed(i) || copies[i] > 0);
		for (next : i + 1 .. CONVOYS - 1) {
			check(one_original, !(landed(i) && landed(next) && table[i] == table[next] && write[i] == write[next]))
		}
	}
	skip
}

/* An uploader may sleep through a crash, and go on numbering in a lane that has ended. */
inline upload(t, name) {
	numbered[_pid * TABLES + t]++;
	table[made] = t; lane[made] = id[_pid]; number[made] = numbered[_pid * TABLES + t];
	write[made] = name; generation[made] = generationOf(t); named[made] = (REACH == 0 -> 0 : catalog.revision);
	for (i : 0 .. LAST) {
		jumps = jumps | (among(voided, i) && table[i] == t && lane[i] == lane[made] && number[i] + 1 == number[made] -> bit(made) : 0)
	}
	made++
}

active [2] proctype Uploader() {
end:	do
	:: d_step { serving && id[_pid] == 0 && (_pid == 0 || id[0] != 0) ->
		catalog.revision++; id[_pid] = catalog.revision; catalog.open = id[_pid]; openedIn[_pid] = crashes
	}
	:: d_step { id[_pid] != 0 && !usable[_pid] && (log.revision >= id[_pid] || !has(open_first)) &&
	            (openedIn[_pid] == crashes || !has(opened_in_history)) ->
		usable[_pid] = true; openedIn[_pid] = 0
	}
	:: d_step { usable[_pid] && made < CONVOYS -> upload(0, 1) }
	:: d_step { usable[_pid] && made < CONVOYS && made > 0 -> upload(0, 2) }
	:: d_step { usable[_pid] && made < CONVOYS && DELETES -> upload(0, PLACEHOLDER) }
	:: d_step { usable[_pid] && made < CONVOYS && TABLES > 1 -> upload(TABLES - 1, 1) }
	od
}

#define me (_pid - 2)
#define durable isDurable(me)

active [CONVOYS] proctype Convoy() {
end:	do
	:: d_step { me < made && puts[me] < COPIES -> puts[me]++; copies[me]++ }

	/* A holder lands it as a foreseen version if it may, or else as an anchor, which moves the cursor or leaves it. */
	:: d_step { mayAct && durable && !landed(me) && !among(refused, me) ->
		judge(me);
		foreseen = (lane[me] == catalog.open || !has(lane_compared)) && (nextForHolder(me) || !has(next_in_lane)) &&
			(recent(me, catalog.revision) || !has(pack_is_recent));
		if
		:: ok && foreseen ->
			swap(table[me], me + 1); pass(me);
			catalog.anchor[table[me]] = (has(anchor_inherited) -> catalog.anchor[table[me]] : 0);
			/* To an append, a delete in a placeholder's place is the same version as the placeholder. */
			catalog.deleted = (write[me] == PLACEHOLDER -> catalog.revision : catalog.deleted)
		:: else
		fi
	}
	:: d_step { mayAct && durable && !landed(me) && !among(refused, me) ->
		judge(me);
		if :: ok -> swap(table[me], me + 1); anchorIf(table[me], true) :: else fi
	}
	:: d_step { mayAct && durable && !landed(me) && !among(refused, me) ->
		judge(me);
		if :: ok -> swap(table[me], me + 1); anchorIf(table[me], true); pass(me) :: else fi
	}

	/* A holder tells its uploader that it is void. */
	:: d_step { VOIDS && serving && durable && !landed(me) && voided == 0 && (refusedForGood(me) || early(me) && !has(void_lasts)) -> voided = bit(me) }

	/* Its client is told that it is not written. */
	:: d_step { serving && me < made && refused == 0 && !landed(me) &&
	            (!has(sent_is_unknown) || generation[me] < generationOf(table[me]) && (covered(table[me]) || !has(refusal_waits))) ->
		refused = bit(me)
	}

	/* Its epoch closes, and garbage collection takes its pack. */
	:: d_step { CLOSINGS && serving && me < made && catalog.closed == 0 -> catalog.closed = bit(me); catalog.revision++ }
	:: d_step { serving && durable && !landed(me) && among((has(gc_after_stamp) -> log.closed : catalog.closed), me) -> condemned = condemned | bit(me) }
	:: d_step { among(condemned, me) && copies[me] > 0 -> copies[me] = 0 }
	od
}

/* Sets next to the convoy that a replay would land in a table, or to CONVOYS. */
inline findNext(t) {
	next = CONVOYS;
	for (i : 0 .. CONVOYS - 1) {
		if
		:: found(i) && table[i] == t && nextForReplay(i) &&
		   (next == CONVOYS || lane[i] == lane[next] || (lane[i] > lane[next]) == has(newest_lane_first)) -> next = i
		:: else
		fi
	}
	if
	:: next != CONVOYS && has(replay_judges) -> judge(next); next = (ok -> next : CONVOYS)
	:: else
	fi
}

inline replay(t) {
	findNext(t);
	if
	:: next != CONVOYS ->
		if :: has(copy_before_replay) -> puts[next] = COPIES; copies[next] = COPIES :: else fi;
		swap(t, next + 1); pass(next); anchorIf(t, has(replayed_is_anchor))
	:: else
	fi
}

inline tell(t) { checkAll(); told[t] = catalog.chain[t] }

bool replaying;

active proctype World() {
end:	do
	:: d_step { checkAll() }
	:: d_step { serving && covered(0) -> tell(0) }
	:: d_step { serving && TABLES > 1 && covered(TABLES - 1) -> tell(TABLES - 1) }
	:: d_step { serving && count(catalog.chain[0], ALTERED) < ALTERATIONS -> swap(0, ALTERED); anchorIf(0, has(change_is_anchor)) }
	:: d_step { serving && catalog.deleted != 0 && covered(0) && (log.revision >= catalog.deleted || !has(reader_waits)) -> toldOfDelete = true }
	:: d_step { serving && !has(delete_needs_place) && catalog.chain[0] == 0 -> swap(0, DELETED) }
	:: d_step { serving && others < OTHERS -> others++; catalog.revision++ }
	:: d_step { serving && log.revision < catalog.revision -> copy(log, catalog) }
	:: d_step { crashes < CRASHES && snapshot.revision < catalog.revision -> copy(snapshot, catalog) }

	:: atomic { crashes < CRASHES ->
		crashes++; serving = false; replaying = false;
		if
		:: d_step { copy(catalog, snapshot) }
		:: skip
		fi;
		d_step {
			if :: catalog.revision < log.revision && has(log_before_replay) -> copy(catalog, log) :: else fi;
			if :: crashes == CRASHES -> copy(snapshot, blank) :: else fi
		}
	}
	:: d_step { !serving && !replaying ->
		catalog.pinned = (catalog.pinned != 0 && has(reach_is_pinned) -> catalog.pinned : catalog.revision + 1);
		replaying = true
	}
	:: d_step { replaying -> replay(0) }
	:: d_step { replaying && TABLES > 1 -> replay(TABLES - 1) }
	:: d_step { replaying ->
		findNext(0);
		if :: next == CONVOYS -> findNext(TABLES - 1) :: else fi;
		if :: next == CONVOYS -> catalog.pinned = 0; catalog.open = 0; replaying = false; serving = true :: else fi
	}

	:: atomic { COPIES > 1 && !storeLost ->
		storeLost = true;
		if :: copies[0] > 0 -> copies[0]-- :: skip fi;
		if :: copies[1] > 0 -> copies[1]-- :: skip fi
	}
	od
}
