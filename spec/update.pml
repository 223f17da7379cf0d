/*
 * Two outside engines update the same row, and one of them sends its commit twice. Turns are left
 * out, as in gc.pml: the holder's ruling and its swap are one step. An entry may reach a second
 * holder after the first has answered it.
 */
#include "guards.pml"

mtype:guard = { whole_update, old_view_outdated, ask_after_gone, holder_never_final };
hidden byte updated_once, answers_true;

/* The catalog. */
byte version, archived;	/* The holder knows only the removals above archived. */
byte removed_in;	/* the version that removed the row, or 0 */
byte landed;		/* the names that have landed */

byte refused;		/* the names that have been told of a conflict */

#define outdated (seen < archived && has(old_view_outdated) || removed_in > seen && removed_in > archived && has(whole_update))

inline land() {
	check(updated_once, removed_in == 0);
	check(answers_true, !among(refused, name));
	version++; removed_in = version; landed = landed | bit(name)
}

inline refuse() {
	check(answers_true, !among(landed, name));
	refused = refused | bit(name)
}

active [3] proctype Edit() {
	byte name = _pid / 2, seen;
	bool copy_left;
	do
	:: d_step { removed_in == 0 -> seen = version }
	   atomic {
		if
		:: among(landed, name) -> break
		:: !among(landed, name) && !outdated -> land(); break
		:: else ->
			copy_left = true;
			if
			:: !has(holder_never_final) -> refuse(); break
			:: else
			fi
		fi
	   }
	:: removed_in != 0 ->
		/* The origin has seen that the row is gone, and asks whether its own name took it. */
		d_step {
			if
			:: among(landed, name) && has(ask_after_gone)
			:: else -> refuse()
			fi
		}
		break
	od;
	/* An entry that was called outdated is still in the queue of a holder that has forgotten nothing. */
	atomic {
		if
		:: copy_left && !among(landed, name) && removed_in == 0 -> land()
		:: else
		fi
	}
}

active [2] proctype Checkpoint() {
	d_step { version++; archived = version }
}
