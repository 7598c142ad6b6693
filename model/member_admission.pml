/*
 * Three metadata members with data servers as witnesses (internal/mds/metastore).
 *
 * Member 0 restarts once with an earlier copy of its disk, and then joins with the
 * reports of both peers, with the certificate of member 1 alone, or with its own. Any step can be
 * delayed forever, which covers crashes and partitions. A vote or an acknowledgment
 * stays with its receiver across the rollback, as a message in transit does.
 *
 * Checked: no term has two leaders, and no committed entry is lost.
 * Not modeled: changes of the witness set, empty disks and snapshots.
 *
 * Each WITHOUT_ macro removes one rule.
 */

/* WITH_BOUND gives each exclusion a bound on its commits. Then one term precedes the admission, and one follows it. */
#if defined(WITHOUT_BOUND_CHECK) || defined(WITHOUT_BOUND_WAIT) || defined(WITHOUT_FENCE_TERM)
#define WITH_BOUND
#endif
#if defined(WITH_BOUND) && !defined(MAX_TERM)
#define MAX_TERM 1
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_ENTRY
#define MAX_ENTRY 2
#endif
/* The number of exclusion records in one term. A member can be behind only at the second. */
#ifdef WITHOUT_CATCH_UP
#define MAX_RECORD 2
#endif
#ifndef MAX_RECORD
#define MAX_RECORD 1
#endif
#define NOBODY 3

/* Entries are numbered in the order of their creation. A log is the bit set of its
 * entries, so of two logs of one leader the longer has the higher value. */
#define contains(outer, inner) (((outer) & (inner)) == (inner))
#define reaches(m, t, l) (last_term[m] > (t) || last_term[m] == (t) && log[m] >= (l))
#define NEXT ((self + 1) % 3)
#define PREVIOUS ((self + 2) % 3)

byte max_term = MAX_TERM;
byte term[3], log[3], last_term[3];
bool has_voted[3];
mtype = { follower, candidate, leader };
mtype role[3] = follower;

/* The admission of member 0. */
bool is_waiting;
byte floor_term, floor_log;
#define has_joined(m) (m != 0 || !is_waiting)
#ifdef WITHOUT_FLOOR
#define may_vote(m, c) has_joined(m)
#else
#define may_vote(m, c) (has_joined(m) && (m != 0 || reaches(c, floor_term, floor_log)))
#endif

typedef Record { byte highest_term; byte version; byte excluded = NOBODY; byte bound };
Record witness[3];

/* History, for the assertions. */
byte entry_count, led_terms, committed_log, committed_term;

/* The volatile state of a candidate or a leader. */
typedef Leadership {
	byte voters, acknowledged[3], excluded = NOBODY, record_count;
	/* required_log ends at the term's first entry or its last committed one. */
	byte required_log, barrier_log, bound;
	bool is_term_recorded
};
Leadership leadership[3];
#define OWN leadership[self]

inline step_down(m) {
	role[m] = follower;
	leadership[m].voters = 0; leadership[m].is_term_recorded = false;
	leadership[m].acknowledged[0] = 0; leadership[m].acknowledged[1] = 0; leadership[m].acknowledged[2] = 0;
	leadership[m].excluded = NOBODY; leadership[m].record_count = 0;
	leadership[m].required_log = 0; leadership[m].barrier_log = 0; leadership[m].bound = 0
}

inline merge_record(w, new_version, new_excluded) {
	if :: term[self] > witness[w].highest_term -> witness[w].highest_term = term[self] :: else fi;
	if
	:: new_version > witness[w].version || new_version == witness[w].version && OWN.bound > witness[w].bound ->
		witness[w].version = new_version; witness[w].excluded = new_excluded; witness[w].bound = OWN.bound
	:: else
	fi;
	if :: OWN.bound != 0 && witness[w].highest_term > term[self] -> step_down(self) :: else fi
}

/* A write reaches two of the three witnesses. By symmetry the one read omits witness 2,
 * whose record is therefore not stored. */
inline write_witnesses(new_version, new_excluded) {
	if
	:: true -> merge_record(0, new_version, new_excluded)
	:: true -> merge_record(1, new_version, new_excluded)
#ifdef WITHOUT_QUORUM_INTERSECTION
	:: skip
#endif
	fi
}

inline append_entry() {
	log[self] = log[self] | 1 << entry_count;
	last_term[self] = term[self];
	OWN.acknowledged[self] = log[self];
	entry_count++
}

inline adopt_term(m, new_term) {
	if
	:: new_term > term[m] -> term[m] = new_term; has_voted[m] = false; step_down(m)
	:: else
	fi
}

#define can_grant(m) (role[self] == candidate && may_vote(m, self) && reaches(self, last_term[m], log[m]) && \
	(term[m] < term[self] || term[m] == term[self] && !has_voted[m]))
inline grant_vote(m) { adopt_term(m, term[self]); has_voted[m] = true; OWN.voters = OWN.voters | 1 << m }

#define can_replicate(m) (role[self] == leader && has_joined(m) && term[m] <= term[self] && log[m] != log[self])
inline replicate_log(m) {
	adopt_term(m, term[self]);
	step_down(m);
	log[m] = log[self];
	last_term[m] = last_term[self];
	OWN.acknowledged[m] = log[self]
}

#define is_held_without(x, l) ((x == 0 || OWN.acknowledged[0] >= l) && (x == 1 || OWN.acknowledged[1] >= l) && (x == 2 || OWN.acknowledged[2] >= l))
#ifdef WITHOUT_CATCH_UP
#define has_caught_up(x) true
#else
#define has_caught_up(x) is_held_without(x, OWN.required_log)
#endif
#define can_record(x) (role[self] == leader && OWN.record_count < MAX_RECORD && (OWN.record_count == 0 || x != OWN.excluded) && has_caught_up(x))
/* The log that both members other than x have acknowledged. */
#define common_log(x) OWN.acknowledged[3 - self - (x)]
inline record_exclusion(x) {
	OWN.record_count++;
	OWN.excluded = x;
#ifndef WITHOUT_BARRIER
	OWN.barrier_log = log[self];
#endif
	record_bound()
}

inline record_bound() {
#ifdef WITH_BOUND
	if :: OWN.excluded != NOBODY -> OWN.bound = common_log(OWN.excluded) :: else -> OWN.bound = 0 fi;
#endif
	write_witnesses(3 * term[self] + OWN.record_count, OWN.excluded)
}

#ifdef WITHOUT_BOUND_WAIT
#define is_within_bound(l) true
#else
#define is_within_bound(l) (OWN.bound == 0 || l <= OWN.bound)
#endif
#ifdef WITHOUT_THIRD_ACKNOWLEDGMENT
#define can_commit(l) (is_held_without(NEXT, l) || is_held_without(PREVIOUS, l))
#else
#define can_commit(l) (is_held_without(NOBODY, l) || l > OWN.barrier_log && is_within_bound(l) && is_held_without(OWN.excluded, l))
#endif
inline commit_log(l) {
	assert(contains(l, committed_log) || contains(committed_log, l));
	assert(role[NEXT] != leader || term[NEXT] < term[self] || contains(log[NEXT], l));
	assert(role[PREVIOUS] != leader || term[PREVIOUS] < term[self] || contains(log[PREVIOUS], l));
	if :: l > committed_log -> committed_log = l; committed_term = term[self] :: else fi;
	if :: l > OWN.required_log -> OWN.required_log = l :: else fi
}

proctype member(byte self) {
end:
	do
	:: atomic { term[self] < max_term && may_vote(self, self) ->
		term[self]++;
		step_down(self);
		role[self] = candidate;
		has_voted[self] = true;
		OWN.voters = 1 << self;
		if
		:: OWN.is_term_recorded = true;
#ifndef WITHOUT_TERM_RECORD
			write_witnesses(0, NOBODY)
#endif
		:: OWN.is_term_recorded = false
		fi }
	:: atomic { can_grant(NEXT) -> grant_vote(NEXT) }
	:: atomic { can_grant(PREVIOUS) -> grant_vote(PREVIOUS) }
	:: atomic { role[self] == candidate && (OWN.voters == 7 || OWN.is_term_recorded && OWN.voters != 1 << self) ->
		assert(!(led_terms & 1 << term[self]));
		assert(term[self] < committed_term || contains(log[self], committed_log));
		led_terms = led_terms | 1 << term[self];
		if
		:: entry_count < MAX_ENTRY -> step_down(self); role[self] = leader; append_entry(); OWN.required_log = log[self]
		:: else -> step_down(self)
		fi }
	:: atomic { role[self] == leader && entry_count < MAX_ENTRY -> append_entry() }
	:: atomic { can_replicate(NEXT) -> replicate_log(NEXT) }
	:: atomic { can_replicate(PREVIOUS) -> replicate_log(PREVIOUS) }
	:: atomic { can_record(NEXT) -> record_exclusion(NEXT) }
	:: atomic { can_record(PREVIOUS) -> record_exclusion(PREVIOUS) }
	:: atomic { can_record(NOBODY) -> record_exclusion(NOBODY) }
	:: atomic { OWN.bound != 0 && common_log(OWN.excluded) > OWN.bound -> record_bound() }
	:: atomic { role[self] == leader && can_commit(OWN.acknowledged[NEXT]) -> commit_log(OWN.acknowledged[NEXT]) }
	:: atomic { role[self] == leader && can_commit(OWN.acknowledged[PREVIOUS]) -> commit_log(OWN.acknowledged[PREVIOUS]) }
	od
}

inline read_report(m) {
	if :: term[m] > term[0] -> term[0] = term[m] :: else fi;
	if :: reaches(m, floor_term, floor_log) -> floor_term = last_term[m]; floor_log = log[m] :: else fi
}

inline read_witness(w) {
#ifndef WITHOUT_TERM_ADOPTION
	if :: witness[w].highest_term > term[0] -> term[0] = witness[w].highest_term :: else fi;
#endif
	if
	:: witness[w].version > version || witness[w].version == version && witness[w].bound > bound ->
		version = witness[w].version; excluded = witness[w].excluded; bound = witness[w].bound
	:: else
	fi
}

inline fence_witness(w) {
#ifndef WITHOUT_FENCE_TERM
	if :: old_term > witness[w].highest_term -> witness[w].highest_term = old_term :: else fi;
#endif
	read_witness(w)
}

#ifdef WITHOUT_BOUND_CHECK
#define reaches_bound (excluded == 1)
#else
#define reaches_bound (excluded == 1 && bound != 0 && reaches(0, version / 3, bound))
#endif

init {
	byte old_term, old_log, old_last_term, version, bound, excluded = NOBODY;
	atomic { run member(0); run member(1); run member(2) }
	atomic { old_term = term[0]; old_log = log[0]; old_last_term = last_term[0] }
	atomic {
		term[0] = old_term; log[0] = old_log; last_term[0] = old_last_term;
		old_term = 0; old_log = 0; old_last_term = 0;
		step_down(0);
		is_waiting = true
	}
	if
	:: atomic { true -> read_report(2) }
	:: atomic { true -> read_witness(0) }
		atomic { read_witness(1) }
#ifndef WITHOUT_EXCLUSION_CHECK
end:		excluded != 1
#endif
#ifdef WITH_BOUND
	:: atomic { reaches(0, last_term[1], log[1]) -> read_report(1) }
		atomic { read_witness(0) }
		atomic { read_witness(1) }
end_read:	atomic { reaches_bound -> old_term = term[0] + 1; fence_witness(0) }
		atomic { fence_witness(1); old_term = 0 }
end_fence:	reaches_bound
#endif
	fi;
	atomic {
		read_report(1); has_voted[0] = true; is_waiting = false; version = 0; bound = 0; excluded = NOBODY;
#ifdef WITH_BOUND
		max_term = term[0] + 1
#endif
	}
}
