/*
 * One key for each swap (package catalog/tail, catalog/fold.go and catalog/unfolded.go). One table gets a version in each swap,
 * which is an append or a checkpoint, and it may be erased. Two folders copy its records to keys of its own, and then delete the
 * swaps' keys. Maintenance trims. A reader takes the table's own keys and the group's head from the catalog, and the swaps from a peer.
 *
 * The catalog may go back to any earlier state. It then has a new history, whose records differ from the forgotten ones.
 * A node goes on in that history only if it has every swap that the node has seen. It may still have forgotten a step of a fold.
 */
#include "guards.pml"

mtype:guard = { copy_before_delete, fold_is_chained, fold_in_history, skip_only_archived, folder_trims, root_exists,
	read_is_one_transaction, peer_has_all, peer_in_history };
hidden byte read_is_right, nothing_lingers;

#ifndef SWAPS
#define SWAPS 3
#endif
#ifndef FOLDERS
#define FOLDERS 2
#endif
#ifndef READERS
#define READERS 0
#endif
#define upTo(v) (bit((v) + 1) - 2)	/* the versions from 1 to v */

/* Each set has a bit for each version. A record is the history that made it, so a set of records says which are of the second. */
typedef Catalog {
	byte head, folded, step;	/* step stands for the revision of the fold mark, which each of a fold's transactions writes */
	byte swaps, own;	/* which keys exist */
	byte records, ownRecords;
	byte through, checkpoint;	/* the root's, and the version that set it */
	bool erased
};
Catalog c, old;
bool history;
byte fork;	/* the last swap that both histories have */
byte peerHas, peerRecords;
bool peerHistory;

#define copy(to, from) to.head = from.head; to.folded = from.folded; to.step = from.step; to.swaps = from.swaps; to.own = from.own; \
	to.records = from.records; to.ownRecords = from.ownRecords; to.through = from.through; to.checkpoint = from.checkpoint; to.erased = from.erased
#define needed(head, through) (upTo(head) & ~upTo(through))
#define survives(in, seen) (in == history || (seen) <= fork)

/* Whatever reads the catalog in one transaction finds the whole tail, and once all is folded, nothing else. */
#define SOUND \
	check(read_is_right, c.erased || (needed(c.head, c.through) & ~(c.own | (c.swaps & ~upTo(c.folded)))) == 0 && \
		(c.ownRecords & c.own) == (c.records & c.own) && (c.own & ~upTo(c.head)) == 0); \
	check(nothing_lingers, c.folded < c.head || (c.own & (c.erased -> upTo(SWAPS) : upTo(c.through))) == 0)

active proctype Holder() {
	byte through;
end:	do
	:: atomic {
		c.head < SWAPS && !c.erased ->
		c.head++; c.swaps = c.swaps | bit(c.head); c.records = c.records | history * bit(c.head);
		select(through : c.through .. c.head - 1);
		if
		:: through > c.through -> c.through = through; c.checkpoint = c.head
		:: else
		fi;
		through = 0; SOUND
	}
	:: d_step { c.head > 0 && !c.erased -> c.erased = true; c.own = 0; c.ownRecords = 0 }
	:: d_step { (c.own & upTo(c.through)) != 0 -> c.own = c.own & ~upTo(c.through); c.ownRecords = c.ownRecords & c.own; SOUND }
	/* A peer learns of any swap. If the catalog has forgotten one that it has, it starts afresh. */
	:: d_step { READERS && peerHistory == history && c.head > 0 -> peerHas = peerHas | bit(c.head); peerRecords = c.records & peerHas }
	:: d_step {
		READERS && peerHistory != history -> peerHistory = history;
		peerHas = ((peerHas & ~upTo(fork)) == 0 -> peerHas : 0); peerRecords = peerRecords & peerHas
	}
	od
}

#define mayFold ((c.step == step || !has(fold_is_chained)) && (survives(in, seen) || !has(fold_in_history)))
#define nextStep step = 2 * _pid + (step == 2 * _pid); c.step = step
#define COPY if :: d_step { mayFold -> nextStep; \
		if :: !c.erased || !has(root_exists) -> c.own = c.own | some; c.ownRecords = (c.ownRecords & ~some) | (records & some) :: else fi; \
		c.own = c.own & ~upTo(trim); c.ownRecords = c.ownRecords & c.own; SOUND } \
	:: !mayFold -> goto gave_up fi
#define DELETE if :: d_step { mayFold -> nextStep; c.folded = last; c.swaps = c.swaps & ~upTo(last); SOUND } :: !mayFold -> goto gave_up fi

active [FOLDERS] proctype Folder() {
	byte step, seen, last, some, records, trim;
	bool in;

end:	atomic {
		c.folded < c.head ->
		in = history; step = c.step; seen = c.head; records = c.records;
		select(last : c.folded + 1 .. c.head);
		/* It leaves out what a checkpoint in any unfolded swap has archived, and trims that too. */
		trim = (c.checkpoint > c.folded -> (has(skip_only_archived) -> c.through : c.checkpoint) : 0);
		some = upTo(last) & ~upTo(c.folded) & ~upTo(trim);
		trim = (has(folder_trims) -> trim : 0)
	}
	if
	:: has(copy_before_delete) -> COPY; DELETE
	:: else -> DELETE; COPY
	fi;
gave_up:
	atomic { step = 0; seen = 0; last = 0; some = 0; records = 0; trim = 0; in = 0 }
}

#if READERS
active proctype Reader() {
	byte own, head, folded, through, records;
	bool in;

	own = c.own;
end:	atomic {
		!c.erased && (has(read_is_one_transaction) || !history) ->
		own = (has(read_is_one_transaction) -> c.own : own);
		in = history; head = c.head; folded = c.folded; through = c.through; records = c.records
	}
end2:	d_step {
		((needed(head, folded) & ~peerHas) == 0 || !has(peer_has_all)) && (peerHistory == in || !has(peer_in_history)) ->
		check(read_is_right, (needed(head, through) & ~(own | (peerHas & needed(head, folded)))) == 0 &&
			(peerRecords & needed(head, folded)) == (records & needed(head, folded)));
		own = 0; head = 0; folded = 0; through = 0; records = 0; in = 0
	}
}
#endif

active proctype Disaster() {
	d_step { copy(old, c) }
	d_step { copy(c, old); history = true; fork = c.head }
}
