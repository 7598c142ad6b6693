/*
 * The choice of a source after a power loss, while one mirror stays down.
 *
 * A client writes to all mirrors in order, so a disk is its sequence number. One
 * disk may return old by any amount. The metadata server (MDS) learns sequence
 * numbers from probes, which lag, and from the receipts in layout commits. A commit
 * can arrive at any time, after the choice of the source too.
 *
 * Each WITHOUT_ macro removes one rule of internal/mds/recovery/witness.go.
 */
#define MAX_WRITE_COUNT 2
#define NONE 3

byte mirror_count;
byte disk_sequence[3];
byte recorded_sequence[3];
bool is_admitted[3];
bool is_lost[3];
bool has_unwitnessed_writes[3];
bool sends_receipts;
byte written_sequence;
byte saved_sequence;
byte source = NONE;
byte uncompared_mirror = NONE;
byte index;

#define is_candidate(m) (is_admitted[m] && !is_lost[m])
#define candidate_count (is_candidate(0) + is_candidate(1) + is_candidate(2))
#define is_not_behind(m, other) (!is_candidate(other) || disk_sequence[m] >= disk_sequence[other])
#define is_best(m) (is_candidate(m) && is_not_behind(m, 0) && is_not_behind(m, 1) && is_not_behind(m, 2))
#define lacks_receipt(m) (is_admitted[m] && disk_sequence[m] < written_sequence)
#ifdef WITHOUT_UNWITNESSED_MARK
#define is_witnessed(m) true
#else
#define is_witnessed(m) (!has_unwitnessed_writes[m])
#endif

inline commit_layout() {
	if
#ifndef WITHOUT_LATE_COMMIT_REFUSAL
	:: uncompared_mirror != NONE && lacks_receipt(uncompared_mirror)
#endif
	:: else ->
		for (index : 0 .. mirror_count - 1) {
			if
			:: lacks_receipt(index) -> has_unwitnessed_writes[index] = true
#ifdef WITHOUT_RECORDED_RECEIPTS
			:: else
#else
			:: else -> recorded_sequence[index] = written_sequence
#endif
			fi
		}
		saved_sequence = written_sequence
	fi
}

init {
	select(mirror_count : 2 .. 3);
	if
	:: sends_receipts = true
	:: for (index : 0 .. 2) { has_unwitnessed_writes[index] = true }
	fi;
	do
	:: written_sequence < MAX_WRITE_COUNT ->
		written_sequence++;
		for (index : 0 .. mirror_count - 1) { disk_sequence[index] = written_sequence }
		saved_sequence = (sends_receipts -> saved_sequence : written_sequence)
	:: sends_receipts -> commit_layout()
	:: select(index : 0 .. mirror_count - 1); recorded_sequence[index] = disk_sequence[index]
	:: break
	od;

	/* The power fails, and one disk is rolled back. */
	select(index : 0 .. mirror_count - 1);
	do
	:: disk_sequence[index] > 0 -> disk_sequence[index]--
	:: break
	od;

	do
	:: select(index : 0 .. mirror_count - 1);
		if
		:: !is_admitted[index] ->
			is_admitted[index] = true;
			is_lost[index] = disk_sequence[index] < recorded_sequence[index]
		:: source == NONE && is_best(index) && candidate_count > 1 -> source = index
		:: source == NONE && is_best(index) && candidate_count == 1 && is_witnessed(index) ->
			source = index;
			uncompared_mirror = index
		:: sends_receipts -> commit_layout()
		:: else
		fi;
		assert(source == NONE || disk_sequence[source] >= saved_sequence)
	od
}
