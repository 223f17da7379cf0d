/*
 * A catalog that restarts, perhaps from a snapshot, while stamps are on their way to the store
 * (table/history.go, catalog/history.go, rollback/history.go and machine/evidence.go).
 *
 * A state of the catalog is the set of changes that it has, and its revision is their number. A stamp
 * is a history and such a set, which stands for its part of the version log. A node holds a set that
 * a client is about to be told of, by a write's answer or by a read.
 *
 * A PUT that arrives late is a node that pauses before it. Turns play no part, so they are left out.
 */
#include "guards.pml"

mtype:guard = {
	look_first, new_history, same_life, late_stamp_ignored, forgotten_is_dropped, message_has_history,
	confirm_after_put, note_before_stamp, confirm_note, later_note_refuses, restore_heeds_forks
};
hidden byte told_is_kept, restore_is_right, sound_is_accepted;

#ifndef NODES
#define NODES 2
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef HISTORIES
#define HISTORIES 3
#endif

#define revision(set) (among(set, 0) + among(set, 1) + among(set, 2))
#define within(a, b) (((a) & ~(b)) == 0)
#define isPrefix(a, b) ((b & (a | a >> 1 | a >> 2)) == a)

/* A history's index stands for its random part. */
byte begun = 1, number[HISTORIES], parent[HISTORIES], fork[HISTORIES];

/* The catalog. */
byte changes, current;
byte made, restarts;
bool accepted = true;	/* nodes have accepted it since it last lost anything */

/* The store. */
byte notes = bit(0);	/* a set of histories */
byte stamps[HISTORIES];	/* for each, a set of sets of changes */

byte told;	/* the changes that clients know of */

/* The nodes. */
mtype:look = { trusting, doubting, reading, passed, refusing };
mtype:look look[NODES] = trusting;
bool parted[NODES];	/* the catalog has restarted since the look began */
byte seen[NODES];	/* the revision at which it began */
byte known[NODES];	/* the node's history */
byte held[NODES];
byte note[NODES];	/* the history whose note it is storing, or 0 */
byte noted[NODES] = bit(0);	/* those whose notes it has stored and confirmed */
mtype:put = { unsent, flying, durable };
mtype:put put[NODES] = unsent;
byte stamp[NODES], stampedIn[NODES];

hidden byte h, g, s, ok, longest;

/* Sets ok to whether the history "last" has revision r of the history "from". */
inline includes(last, from, r) {
	h = last; ok = true;
	do
	:: h != from && h != 0 -> ok = ok && r <= fork[h]; h = parent[h]
	:: else -> break
	od;
	ok = ok && h == from
}

/* Every answer of the catalog tells a node of the current history. */
inline call() {
	includes(current, known[_pid], revision(held[_pid]));
	held[_pid] = (ok || !has(forgotten_is_dropped) -> held[_pid] : 0);
	known[_pid] = current
}

/* Sets g to the oldest of a node's histories that it has yet to note, or to 0. */
inline unnoted() {
	h = known[_pid]; g = 0;
	do
	:: h != 0 -> g = (among(noted[_pid], h) -> g : h); h = parent[h]
	:: else -> break
	od;
	skip
}

/* A restore takes the stamps that no note calls forgotten. They must agree, and have all that was told. */
inline checkAll() {
	longest = 0;
	for (h : 0 .. HISTORIES - 1) {
		for (s : 1 .. bit(CHANGES) - 1) {
			ok = among(stamps[h], s);
			for (g : 1 .. HISTORIES - 1) {
				ok = ok && !(has(restore_heeds_forks) && among(notes, g) && number[g] > number[h] && revision(s) > fork[g])
			}
			check(restore_is_right, !ok || isPrefix(longest, s) || isPrefix(s, longest));
			longest = longest | (ok -> s : 0)
		}
	}
	check(restore_is_right, within(told, longest));
	check(told_is_kept, !accepted || within(told, changes))
}

#define serving (look[_pid] == trusting)

active [NODES] proctype Node() {
end:	do
	/* A swap, a read, and a result from a peer. */
	:: d_step { serving && made < CHANGES && held[_pid] == 0 -> call(); changes = changes | bit(made); made++; held[_pid] = changes }
	:: d_step { serving && held[_pid] == 0 -> call(); held[_pid] = changes }
#define peer ((_pid + 1) % NODES)
	:: d_step { held[_pid] == 0 && held[peer] != 0 ->
		includes(known[_pid], known[peer], revision(held[peer]));
		held[_pid] = (ok || !has(message_has_history) -> held[peer] : 0)
	}

	/* Histories are noted oldest first, and the catalog must still have each afterwards. */
	:: d_step { note[_pid] == 0 && !among(noted[_pid], known[_pid]) -> unnoted(); note[_pid] = g }
	:: d_step { note[_pid] != 0 && !among(notes, note[_pid]) -> notes = notes | bit(note[_pid]); checkAll() }
	:: d_step { note[_pid] != 0 && among(notes, note[_pid]) && (serving || !has(confirm_note)) ->
		includes(current, note[_pid], 0);
		noted[_pid] = noted[_pid] | (ok || !has(confirm_note) -> bit(note[_pid]) : 0);
		note[_pid] = 0
	}

	/* A stamp gets its log from the catalog, is stored, and is confirmed. */
	:: d_step { serving && held[_pid] != 0 && put[_pid] == unsent ->
		call(); put[_pid] = flying; stamp[_pid] = changes; stampedIn[_pid] = current
	}
	:: d_step { put[_pid] == flying && (among(noted[_pid], stampedIn[_pid]) || !has(note_before_stamp)) ->
		stamps[stampedIn[_pid]] = stamps[stampedIn[_pid]] | bit(stamp[_pid]); put[_pid] = durable; checkAll()
	}
	:: d_step { put[_pid] == durable && (serving || !has(confirm_after_put)) ->
		if
		:: has(confirm_after_put) -> call()
		:: else
		fi;
		if
		:: stampedIn[_pid] == known[_pid] && revision(held[_pid]) <= revision(stamp[_pid]) -> told = told | held[_pid]; held[_pid] = 0
		:: else
		fi;
		put[_pid] = unsent; stamp[_pid] = 0; stampedIn[_pid] = 0; checkAll()
	}

	/* A node that starts, or has lost touch, reads the catalog, looks at the store, and begins a history. */
	:: d_step { look[_pid] == doubting -> call(); seen[_pid] = revision(changes); parted[_pid] = false; look[_pid] = reading }
	:: d_step { (look[_pid] == reading || look[_pid] == passed) && parted[_pid] -> look[_pid] = doubting; seen[_pid] = 0 }
	:: d_step { look[_pid] == reading && !parted[_pid] ->
		ok = true;
		for (h : 0 .. HISTORIES - 1) {
			ok = ok && !(has(later_note_refuses) && among(notes, h) && number[h] > number[current]);
			for (s : 1 .. bit(CHANGES) - 1) {
				ok = ok && !(among(stamps[h], s) && revision(s) > revision(changes) &&
					(h == current || number[h] > number[current] || !has(late_stamp_ignored)))
			}
		}
		check(sound_is_accepted, ok || !accepted);
		look[_pid] = (ok || !has(look_first) -> passed : refusing)
	}
	:: d_step { look[_pid] == passed && (!parted[_pid] || !has(same_life)) && begun < HISTORIES &&
	            known[_pid] == current && seen[_pid] == revision(changes) ->
		if
		:: has(new_history) ->
			number[begun] = number[current] + 1; parent[begun] = current; fork[begun] = seen[_pid]; current = begun; begun++
		:: else
		fi;
		call(); look[_pid] = trusting; seen[_pid] = 0; accepted = true; checkAll()
	}
	/* Only a node that has accepted the catalog moves it, so then none is needed. */
	:: d_step { look[_pid] == passed && !parted[_pid] && (known[_pid] != current || seen[_pid] != revision(changes)) ->
		call(); look[_pid] = trusting; seen[_pid] = 0; accepted = true; checkAll()
	}
	od
}

active proctype Catalog() {
end:	do
	:: atomic { restarts < RESTARTS ->
		restarts++;
		do
		:: current != 0 && fork[current] == revision(changes) -> current = parent[current]; accepted = false
		:: revision(changes) > fork[current] -> changes = changes & (changes >= 4 -> 3 : changes >> 1); accepted = false
		:: break
		od;
		d_step {
			for (h : 0 .. NODES - 1) {
				parted[h] = true;
				look[h] = (look[h] == trusting -> doubting : look[h])
			}
			skip
		}
	}
	od
}
