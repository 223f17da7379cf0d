/*
 * A swap that is held up while the bundled store restarts on a snapshot (catalog/restarts.go and
 * write/restarts.go). Two writes each upload a pack and swap it in. A restart may lose any pack.
 * Each start is checked once, for the packs that have landed, and is refused if it lacks one.
 * A start that has been accepted must have every pack that lands later, too.
 *
 * Turns play no part in this, so they are left out.
 */
#include "guards.pml"

mtype:guard = { restart_compare, note_before_check, look_for_older, heard_before_look, named_before_put };
hidden byte nothing_dangles;

#define RESTARTS 2
#define WRITES 2

/* The store. */
byte start;	/* how often it has restarted */
byte stored;	/* a set of packs */

/* The catalog. */
byte noted;	/* how many restarts */
byte landed;	/* a set of packs */

byte accepted = bit(0);	/* a set of starts */
#define SOUND check(nothing_dangles, !among(accepted, start) || (landed & ~stored) == 0)

active [WRITES] proctype Write() {
	byte named;	/* the notes that the pack's name is after. The node's knowledge may lag. */
	byte heard;	/* the notes that its holder knows of */

	if
	:: named = noted
	:: named = 0
	fi;
	stored = stored | bit(_pid);
	if
	:: !has(named_before_put) -> named = noted
	:: else
	fi;
end:	do
	/* The holder looks for a pack that may be older than the last note, and otherwise gives the write up. */
	:: (named >= heard || !has(look_for_older) || among(stored, _pid)) ->
		if
		:: !has(heard_before_look) -> heard = noted
		:: else
		fi;
		/* The swap, which may arrive at any later time. A refusal tells of the last note. */
		if
		:: atomic { heard >= noted || !has(restart_compare) -> landed = landed | bit(_pid); SOUND; break }
		:: d_step { heard < noted && has(restart_compare) -> heard = noted }
		fi
	:: d_step { heard < noted -> heard++ }
	od
}

/* One node's check of one start. It may be so slow that the next start is noted first. */
active [RESTARTS] proctype Checker() {
#define mine (_pid - WRITES + 1)
	byte listed;

end:	start == mine;
	noted = noted + (has(note_before_check) -> 1 : 0);
	listed = landed;
end2:	(listed & ~stored) == 0;
	noted = noted + (has(note_before_check) -> 0 : 1);
	d_step { accepted = accepted | bit(mine); SOUND }
}

#define RESTART(lost) :: d_step { start < RESTARTS -> start++; stored = stored & ~(lost) }
active proctype Store() {
end:	do
	RESTART(0) RESTART(1) RESTART(2) RESTART(3)
	od
}
