/*
 * Packs on two of three stores (internal/recovery/packs). Stores 3 and 4 are spares that may replace 0 and 1.
 * A writer's copy of the list may be as old as its last read of the catalog.
 *
 * The one assumption: a store loses data only while no other listed store lacks any, as far as the
 * catalog says or will say. So the model shows that the catalog never calls the stores whole too soon.
 */
#include "guards.pml"

mtype:guard = { two_copies, fresh_list, one_replacement, note_loss, await_closing, await_checkpoints, same_finding, whole_stores_only };
hidden byte nothing_dangles, answers_true;

#define OPEN 2		/* table.OpenEpochs */
#define STALE 1		/* staleEpochs */
#define LAST_EPOCH 5
#define closed(e, now) ((now) >= (e) + OPEN)
#define count(set) (among(set, 0) + among(set, 1) + among(set, 2) + among(set, 3) + among(set, 4))

/* The catalog. finding stands for LackingSince. */
byte epoch = 1, list = 7, lacking, finding;
bool in_tail;

/* The one pack. */
byte pack_epoch, sent_to, acknowledged, held;
bool committed;

/* The writer's last read of the catalog. */
byte its_list = 7, its_epoch = 1;

/* Stores that have been emptied, and have no id object yet. */
byte emptied;
byte troubles;

/* The node that does the cluster's jobs. */
byte awaited_epoch, awaited_finding;

#define PUT(s) :: d_step { among(sent_to, s) && !among(acknowledged | emptied, s) -> acknowledged = acknowledged | bit(s); held = held | bit(s) }
#define EMPTY(s) :: d_step { troubles < 3 && among(list, s) && ((lacking | emptied) & list & ~bit(s)) == 0 -> \
	troubles++; held = held & ~bit(s); emptied = emptied | bit(s) }
#define TEND(s) :: d_step { among(emptied & list, s) -> emptied = emptied & ~bit(s); \
	if :: has(note_loss) -> lacking = lacking | bit(s); finding++ :: else fi }
/* An empty store is away, and the two that stay must be there. */
#define REPLACE(s, by) :: d_step { troubles < 3 && among(list, s) && !among(list | its_list | sent_to, by) && (emptied & list & ~bit(s)) == 0 && \
	((lacking & list & ~bit(s)) == 0 || !has(one_replacement)) -> \
	troubles++; list = list & ~bit(s) | bit(by); lacking = lacking | bit(by); finding++; \
	held = held & ~bit(by); emptied = emptied & ~bit(s) }
/* A reader that hears nothing from store s, and "not found" from the others. */
#define READ(s) :: d_step { in_tail && among(list, s) && (held & list & ~bit(s)) == 0 && \
	(((lacking | emptied) & list & ~bit(s)) == 0 || !has(whole_stores_only)) -> check(answers_true, false) }

active proctype World() {
end:	do
	:: d_step { epoch < LAST_EPOCH -> epoch++ }
	:: d_step { its_list = list; its_epoch = epoch }
	:: d_step { pack_epoch == 0 && (epoch <= its_epoch + STALE || !has(fresh_list)) -> pack_epoch = epoch; sent_to = its_list }
	PUT(0) PUT(1) PUT(2) PUT(3) PUT(4)
	:: d_step { !committed && count(acknowledged) >= (has(two_copies) -> 2 : 1) && !closed(pack_epoch, epoch) -> committed = true; in_tail = true }
	:: d_step { in_tail -> in_tail = false }	/* a checkpoint */
	EMPTY(0) EMPTY(1) EMPTY(2) EMPTY(3) EMPTY(4)
	TEND(0) TEND(1) TEND(2) TEND(3) TEND(4)
	REPLACE(0, 3) REPLACE(1, 4)
	:: d_step { lacking != 0 && awaited_epoch == 0 -> awaited_epoch = epoch + STALE; awaited_finding = finding }
	:: d_step { awaited_epoch != 0 && (closed(awaited_epoch, epoch) || !has(await_closing)) &&
		(!in_tail || pack_epoch > awaited_epoch || !has(await_checkpoints)) ->
		if :: finding == awaited_finding || !has(same_finding) -> lacking = 0 :: else fi;
		awaited_epoch = 0; awaited_finding = 0 }
	:: d_step { in_tail && (held & list) == 0 -> check(nothing_dangles, false) }
#if READS
	READ(0) READ(1) READ(2) READ(3) READ(4)
#endif
	od
}
