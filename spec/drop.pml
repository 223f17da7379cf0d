/*
 * One table is dropped, and then brought back or erased, while a new table may take its name.
 * Turns are left out, as in gc.pml: a change is one step, which lands if the table is of
 * the generation that it names. Any process may be paused anywhere, for as long as it likes.
 */
#include "guards.pml"

mtype:guard = { write_generation, stale_repeat, same_table, erase_generation, erase_first, free_ever_since };
hidden byte right_table, nothing_dangles, true_answers;

#define OLD 1
#define NEW 2

/* The catalog. */
byte name = OLD;	/* the table that the name leads to, or 0 */
byte generation;	/* of OLD */
bool dropped, erased;
byte released;		/* how often the name has been given up */
byte holds;		/* the tables that have the write's name */

bool deleted;		/* OLD's objects, in the store */
bool refused;		/* the user has been told that the name is taken */

/* NEW is altered once at most, by losing the name. */
#define current (id == OLD && cached == generation || id == NEW && name == NEW)

/* The write is sent twice. Its origin reads the name, or has OLD in its cache however old that is. */
active [2] proctype Write() {
	byte id = OLD, cached, began;
	atomic {
		began = name;
		if
		:: name != 0 -> id = name; cached = generation
		:: skip
		fi
	}
	do
	:: atomic {
		if
		:: among(holds, id) && (current || !has(stale_repeat)) ->
			/* It is told "duplicate". group.pml shows that the holder's copy is new enough for that. */
			check(right_table, began != NEW || id == NEW || name == OLD);
			break
		:: !among(holds, id) && (current || !has(write_generation)) ->
			check(right_table, name == id && (id == OLD || began != OLD));
			holds = holds | bit(id);
			break
		:: else
		fi
	   }
	   /* It was turned down as stale. */
	   atomic {
		if
		:: name == id || name != 0 && !has(same_table) -> id = name; cached = generation
		:: else -> break
		fi
	   }
	od
}

active proctype Drop() {
	d_step { dropped = true; generation++; name = 0; released++ }
}

/* The new table takes the name, and may be renamed away again. */
active proctype Create() {
end:	d_step { name == 0 -> name = NEW }
	if
	:: d_step { name = 0; released++ }
	:: skip
	fi
}

/* Two copies of one request arrive. The answer to the first is what the user hears. */
active proctype Undrop() {
	byte made_for, free_at, copies;
end:	d_step { dropped && !erased && name == 0 -> made_for = generation; free_at = released }
	do
	:: d_step {
		copies < 2 -> copies++;
		if
		:: made_for != generation || erased
		:: made_for == generation && !erased && name == 0 && (free_at == released || !has(free_ever_since)) ->
			check(true_answers, !refused);
			check(nothing_dangles, !deleted);
			dropped = false; generation++; name = OLD
		:: else -> refused = true
		fi
	   }
	:: copies == 2 -> break
	od
}

active proctype Erase() {
	byte made_for;
end:	d_step { dropped -> made_for = generation }
	if
	:: has(erase_first) ->
end_stale:	d_step { made_for == generation || !has(erase_generation) -> erased = true; generation++ }
	:: else
	fi;
	d_step { deleted = true; check(nothing_dangles, dropped) }
}
