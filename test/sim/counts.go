package sim

import (
	"fmt"
	"strings"
)

// Counter is something that a run counts. Scripts name it in their expectations.
type Counter int

// The counters.
const (
	Attempts Counter = iota
	Acknowledged
	Duplicates
	NamesReused
	NotWritten
	Unknown
	Versions
	Renewals // versions made under a new ticket by the holder that made the one before
	Checkpoints
	Superseded
	Columns
	Refusals
	ViewMoved // these four are in the order of table.Refusal
	HeadMoved
	TicketTooLow
	EpochClosed
	LateSwaps
	LostReplies
	Lookups
	Deleted // objects that garbage collection took, counted once for each attempt that had named them
	Joins
	Evictions
	TurnMessages
	Probes
	CatalogCalls
	Backlogged
	Ordered        // writes that landed after the one that they named
	JointSwaps     // that made versions of several tables
	Handovers      // swaps by another holder than the group's last
	OvertakenLoads // answered after the group's head had moved on
	LoadedTables
	TooLong
	Unreadable
	Puts
	Packs
	PeerUploads // writes that landed from another node's pack
	UploadMessages
	HeartbeatWrites
	TrialSwaps
	SlowWrites    // acknowledged after more than 250 ms
	UploadedAgain // writes that outlasted their packs
	InDoubt       // unknown outcomes, but for those of writes that have reached a lane, or have landed and lack only their stamps
	// Only a load with alterations has these.
	Alterations
	Erasures
	NamesTaken
	Stale
	Removals // deletes that landed; this and the rest come only with the command deletes
	Overlaps // those that named rows which another had taken meanwhile
	Outdated
	Batches // of Kafka producers, that landed
	Renumberings
	Inquiries
	SlowNodes // times that a node came to call itself slow
	Busy      // writes that admission refused, which count as not written too
	Inserts   // edits that only add rows and landed; this and the rest come only with the command edits
	Updates
	Conflicts
	TooLate // attempts that began so long ago that their table may have forgotten their name
	// FailedLooks comes only with Options.Restarts.
	FailedLooks
	Foreseen   // versions
	Anchors    // the other versions
	Lanes      // times that some were opened
	LanesMoved // swaps that were refused for that
	Forgotten  // versions, by the command go-back
	Replayed   // versions, by the check of each answer

	ForgottenJoins       // by go-back too
	ForgottenEpochs      // likewise
	ForgottenBatches     // likewise, of Kafka producers
	ForgottenAlterations // likewise
	Placeholders         // that the check of an answer has replayed in place of deletes
	Pipelined            // swaps that landed behind one in flight
	TooEarly             // those that were refused for overtaking it
	Needless             // Refusals that the swap's holder could have foreseen; see sending
	counters
)

var counterNames = [counters]string{
	"attempts", "acknowledged", "duplicates", "names-reused", "not-written", "unknown", "versions", "renewals", "checkpoints",
	"superseded", "columns", "refusals", "view-moved", "head-moved", "ticket-too-low", "epoch-closed", "late-swaps",
	"lost-replies", "lookups", "deleted", "joins", "evictions", "turn-messages", "probes", "catalog-calls",
	"backlogged", "ordered", "joint-swaps", "handovers", "overtaken-loads", "loaded-tables", "too-long", "unreadable", "puts", "packs",
	"peer-uploads", "upload-messages", "heartbeat-writes", "trial-swaps", "slow-writes", "uploaded-again", "in-doubt",
	"alterations", "erasures", "names-taken", "stale",
	"removals", "overlaps", "outdated",
	"batches", "renumberings", "inquiries", "slow-nodes", "busy",
	"inserts", "updates", "conflicts", "too-late", "failed-looks",
	"foreseen", "anchors", "lanes", "lanes-moved", "forgotten", "replayed",
	"forgotten-joins", "forgotten-epochs", "forgotten-batches", "forgotten-alterations", "placeholders", "pipelined", "too-early", "needless",
}

func (c Counter) String() string { return counterNames[c] }

// Counts has a value for every Counter.
type Counts [counters]int

// Add adds other to c.
func (c *Counts) Add(other Counts) {
	for i, n := range other {
		c[i] += n
	}
}

func (c Counts) String() string {
	parts := make([]string, len(c))
	for i, n := range c {
		parts[i] = fmt.Sprintf("%s %d", Counter(i), n)
	}
	return strings.Join(parts, ", ")
}
