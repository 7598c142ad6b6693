/*
 * The sequence witnesses of one data server (DS), for writes without receipts.
 *
 * The DS acknowledges a durable write once two of its witnesses, or the metadata server
 * (MDS), have its sequence number. The MDS changes the witnesses
 * meanwhile. In every state the power may fail and the disk of the DS return old by any
 * amount. Whichever witnesses answer, the MDS must confirm no disk without an acknowledged write.
 *
 * A set of witnesses is a bit mask of four servers. Each WITHOUT_ macro removes one
 * rule of internal/mds/serverregistry/sequencewitness.go or internal/ds/sequencewitness.
 */
#define MAX_WRITE_COUNT 3
#define MAX_CHANGE_COUNT 3
#ifdef WITHOUT_WRITE_QUORUM
#define WRITE_QUORUM 1
#else
#define WRITE_QUORUM 2
#endif
#ifdef WITHOUT_READ_QUORUM
#define READ_QUORUM 1
#else
#define READ_QUORUM (count_holders(recorded_set, 0) - 1)
#endif

byte disk_sequence;
byte acknowledged_sequence;
byte recorded_sequence;
byte witnessed_sequence[4];
byte assigned_set;
byte recorded_set;

#define has_write(set, w, sequence) (((set >> w) & 1) && witnessed_sequence[w] >= sequence)
#define count_holders(set, sequence) (has_write(set, 0, sequence) + has_write(set, 1, sequence) + has_write(set, 2, sequence) + has_write(set, 3, sequence))

active proctype serve_writes() {
	byte witness;
	do
	:: disk_sequence < MAX_WRITE_COUNT -> disk_sequence++
	:: atomic { select(witness : 0 .. 3); witnessed_sequence[witness] = disk_sequence; witness = 0 }
	:: recorded_sequence = disk_sequence
	:: atomic { recorded_sequence == disk_sequence || count_holders(assigned_set, disk_sequence) >= WRITE_QUORUM -> acknowledged_sequence = disk_sequence }
	od
}

active proctype change_witnesses() {
	byte change_count, next_set, reply_sequence;
	for (change_count : 1 .. MAX_CHANGE_COUNT) {
		if
		:: next_set = 0
		:: next_set = 3
		:: next_set = 7
		:: next_set = 14
		fi;
#ifndef WITHOUT_WITHDRAWAL
		assigned_set = 0;
#endif
		reply_sequence = disk_sequence;
		atomic {
#ifndef WITHOUT_REPLY_SEQUENCE
			recorded_sequence = (reply_sequence > recorded_sequence -> reply_sequence : recorded_sequence);
#endif
			recorded_set = next_set
		};
		assigned_set = next_set
	}
}

/* The disk that is hardest to detect lacks only the last acknowledged write. */
active proctype check_old_disk() {
	assert(recorded_sequence >= acknowledged_sequence || recorded_set != 0 && count_holders(recorded_set, 0) - count_holders(recorded_set, acknowledged_sequence) < READ_QUORUM)
}
