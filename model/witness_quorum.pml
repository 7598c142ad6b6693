/*
 * Three metadata members and their witnesses (internal/protocol/quorum).
 *
 * Member 0 restarts once with an earlier copy of its disk. With ALL_OLD, all three members do.
 * Any step can be delayed forever, which covers crashes and partitions. A vote or an
 * acknowledgment stays with its receiver across the rollback, as a message in transit does.
 *
 * Two witnesses stand for two failure domains: either is a commit quorum and a read quorum, and
 * both are a majority and a write quorum. With THREE_WITNESSES, every quorum is two of three.
 *
 * Checked after one rollback: no term has two leaders, no committed entry is lost, and no read is stale.
 * Checked with ALL_OLD: no later leader lacks an acknowledged entry.
 * Not modeled: changes of the witness set, empty disks and snapshots.
 *
 * Each WITHOUT_ macro removes one rule.
 */
#if defined(WITHOUT_WITNESS_WAIT) || defined(WITHOUT_READ_QUORUM) || defined(WITHOUT_TAIL_REPLAY)
#define ALL_OLD
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_ENTRY
#define MAX_ENTRY 2
#endif

/* Without ALL_CANDIDATES, member 2 campaigns only before the restart, and member 0 only after it. */
#if defined(ALL_CANDIDATES)
#define may_campaign true
#elif defined(ALL_OLD) || defined(THREE_WITNESSES)
#define may_campaign (self == (old_entries == 0 -> 2 : 0))
#else
#define may_campaign (self != (old_entries == 0 -> 0 : 2))
#endif

/* The argument of a quorum is a number of witnesses. */
#define is_majority(count) ((count) >= 2)
#ifdef THREE_WITNESSES
#define WITNESS_COUNT 3
#define is_half(count) ((count) >= 2)
#else
#define WITNESS_COUNT 2
#define is_half(count) ((count) >= 1)
#endif
#define count_bits(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2))

/* Entries are numbered in the order of their creation. A log is the bit set of its
 * entries, so of two logs of one leader the longer has the higher value. */
#define contains(outer, inner) (((outer) & (inner)) == (inner))
#define reaches(m, t, l) (last_term[m] > (t) || last_term[m] == (t) && log[m] >= (l))
#define NEXT ((self + 1) % 3)
#define PREVIOUS ((self + 2) % 3)

byte term[3], log[3], last_term[3];
bool has_voted[3], is_trusted[3] = true;
mtype = { follower, candidate, leader };
mtype role[3] = follower;

typedef Record { byte election_term, tail_term, tail_log, base_log };
Record witness[3];

/* History, for the assertions. old_entries were proposed before the restart. */
byte entry_count, led_terms, committed_log, committed_term, acknowledged_log, old_entries;

/* The volatile state of a candidate or a leader. */
typedef Leadership { byte answers, voters, trusted_peers, stored[3], witnessed[3]; bool has_committed };
Leadership leadership[3];
#define OWN leadership[self]

inline step_down(m) {
	role[m] = follower;
	leadership[m].answers = 0; leadership[m].voters = 0; leadership[m].trusted_peers = 0;
	leadership[m].stored[0] = 0; leadership[m].stored[1] = 0; leadership[m].stored[2] = 0;
	leadership[m].witnessed[0] = 0; leadership[m].witnessed[1] = 0; leadership[m].witnessed[2] = 0;
	leadership[m].has_committed = false
}

inline adopt_term(m, new_term) {
	if :: new_term > term[m] -> term[m] = new_term; has_voted[m] = false; step_down(m) :: else fi
}

#ifdef WITHOUT_TERM_CHECK
#define is_term_taken(w) false
#else
#define is_term_taken(w) (witness[w].election_term >= term[self])
#endif
#define can_record(w) (w < WITNESS_COUNT && role[self] == candidate && !(OWN.answers & 1 << w))
inline record_term(w) {
	if
	:: is_term_taken(w) -> step_down(self)
	:: else ->
		if :: term[self] > witness[w].election_term -> witness[w].election_term = term[self] :: else fi;
		OWN.answers = OWN.answers | 1 << w;
		if
		:: reaches(self, witness[w].tail_term, witness[w].tail_log)
		:: else ->
			if
			:: contains(log[self], witness[w].base_log) ->
#ifndef WITHOUT_TAIL_REPLAY
				log[self] = witness[w].tail_log; last_term[self] = witness[w].tail_term; step_down(self)
#endif
			:: else ->
#ifndef WITHOUT_BASE_CHECK
				step_down(self)
#endif
			fi
		fi
	fi
}

#define can_grant(m) (role[self] == candidate && reaches(self, last_term[m], log[m]) && \
	(term[m] < term[self] || term[m] == term[self] && !has_voted[m]))
inline grant_vote(m) {
	adopt_term(m, term[self]);
	has_voted[m] = true;
	OWN.voters = OWN.voters | 1 << m;
	OWN.trusted_peers = OWN.trusted_peers | is_trusted[m] << m
}

#ifdef WITHOUT_VOTER_TRUST
#define has_trusted_votes true
#else
#define has_trusted_votes (is_trusted[self] && OWN.trusted_peers != 0)
#endif
#ifdef WITHOUT_READ_QUORUM
#define has_read_quorum true
#else
#define has_read_quorum is_half(count_bits(OWN.answers))
#endif
#ifdef WITHOUT_TERM_RECORD
#define is_term_recorded true
#else
#define is_term_recorded is_half(count_bits(OWN.answers))
#endif
#define has_won (role[self] == candidate && OWN.voters != 0 && (is_majority(count_bits(OWN.answers)) || \
	has_trusted_votes && is_term_recorded || count_bits(OWN.voters) == 2 && (has_trusted_votes || has_read_quorum)))

inline append_entry() { log[self] = log[self] | 1 << entry_count; last_term[self] = term[self]; entry_count++ }

#define can_replicate(m) (role[self] == leader && term[m] <= term[self] && (log[m] != log[self] || OWN.stored[m] != log[self]))
inline replicate_log(m) {
	adopt_term(m, term[self]);
	step_down(m);
	log[m] = log[self]; last_term[m] = last_term[self];
	OWN.stored[m] = log[self];
	OWN.trusted_peers = OWN.trusted_peers & ~(1 << m) | is_trusted[m] << m
}

/* The base is what two members hold. The write need not wait for either of them. */
#define can_write(w) (w < WITNESS_COUNT && role[self] == leader && OWN.witnessed[w] != log[self])
inline write_tail(w) {
	if
	:: reaches(self, witness[w].tail_term, witness[w].tail_log) ->
		witness[w].tail_term = term[self]; witness[w].tail_log = log[self];
		witness[w].base_log = OWN.stored[NEXT] | OWN.stored[PREVIOUS]
	:: else
	fi;
	OWN.witnessed[w] = log[self];
	if
	:: witness[w].election_term <= term[self] -> witness[w].election_term = term[self]
	:: else ->
#ifndef WITHOUT_FENCE
		step_down(self)
#endif
	fi
}

#ifdef WITHOUT_COMMIT_TRUST
#define is_trusted_pair(m) true
#else
#define is_trusted_pair(m) (is_trusted[self] && (OWN.trusted_peers & 1 << m))
#endif
#define count_witnesses(l) ((OWN.witnessed[0] >= l) + (OWN.witnessed[1] >= l) + (OWN.witnessed[2] >= l))
#ifdef WITHOUT_COMMIT_WITNESS
#define is_witnessed(m, l) true
#else
#define is_witnessed(m, l) (is_majority(count_witnesses(l)) || is_trusted_pair(m) && is_half(count_witnesses(l)))
#endif
#define can_commit(m) (role[self] == leader && OWN.stored[m] != 0 && \
	(OWN.stored[3 - self - m] >= OWN.stored[m] || is_witnessed(m, OWN.stored[m])))
#ifdef WITHOUT_WITNESS_WAIT
#define can_acknowledge(l) true
#else
#define can_acknowledge(l) is_majority(count_witnesses(l))
#endif
#define holds_if_later_leader(m, l) (role[m] != leader || term[m] < term[self] || contains(log[m], l))
inline commit_log(m, l) {
#ifdef ALL_OLD
	if :: old_entries == 0 && can_acknowledge(l) -> acknowledged_log = acknowledged_log | l :: else fi;
#else
	assert(contains(l, committed_log) || contains(committed_log, l));
	assert(holds_if_later_leader(NEXT, l) && holds_if_later_leader(PREVIOUS, l));
	if :: l > committed_log -> committed_log = l; committed_term = term[self] :: else fi;
	OWN.has_committed = true;
#endif
	if
	:: !contains(old_entries, l) -> is_trusted[self] = true; is_trusted[m] = true
	:: else
	fi
}

#ifdef WITHOUT_HEARTBEAT_TRUST
#define can_confirm(m) (OWN.has_committed && term[m] <= term[self])
#else
#define can_confirm(m) (OWN.has_committed && term[m] <= term[self] && is_trusted[m])
#endif

proctype member(byte self) {
end:
	do
	:: d_step { term[self] < MAX_TERM && may_campaign -> term[self]++; step_down(self); role[self] = candidate; has_voted[self] = true }
	:: d_step { can_record(0) -> record_term(0) }
	:: d_step { can_record(1) -> record_term(1) }
	:: d_step { can_record(2) -> record_term(2) }
	:: d_step { can_grant(NEXT) -> grant_vote(NEXT) }
	:: d_step { can_grant(PREVIOUS) -> grant_vote(PREVIOUS) }
	:: d_step { has_won ->
#ifdef ALL_OLD
		assert(old_entries == 0 || contains(log[self], acknowledged_log));
#else
		assert(!(led_terms & 1 << term[self]));
		assert(term[self] < committed_term || contains(log[self], committed_log));
		led_terms = led_terms | 1 << term[self];
#endif
		step_down(self);
		if :: entry_count < MAX_ENTRY -> role[self] = leader; append_entry() :: else fi }
	:: d_step { role[self] == leader && entry_count < MAX_ENTRY -> append_entry() }
	:: d_step { can_replicate(NEXT) -> replicate_log(NEXT) }
	:: d_step { can_replicate(PREVIOUS) -> replicate_log(PREVIOUS) }
	:: d_step { can_write(0) -> write_tail(0) }
	:: d_step { can_write(1) -> write_tail(1) }
	:: d_step { can_write(2) -> write_tail(2) }
	:: d_step { can_commit(NEXT) -> commit_log(NEXT, OWN.stored[NEXT]) }
	:: d_step { can_commit(PREVIOUS) -> commit_log(PREVIOUS, OWN.stored[PREVIOUS]) }
	:: d_step { can_confirm(NEXT) || can_confirm(PREVIOUS) -> assert(contains(log[self], committed_log)) }
	od
}

#ifdef ALL_OLD
#define OLD_COUNT 3
#else
#define OLD_COUNT 1
#endif

init {
	byte m, old_term[OLD_COUNT], old_log[OLD_COUNT], old_last_term[OLD_COUNT];
	atomic { run member(0); run member(1); run member(2) }
	d_step { for (m : 0 .. OLD_COUNT - 1) { old_term[m] = term[m]; old_log[m] = log[m]; old_last_term[m] = last_term[m] }; m = 0 }
	d_step {
		for (m : 0 .. OLD_COUNT - 1) {
			term[m] = old_term[m]; log[m] = old_log[m]; last_term[m] = old_last_term[m];
			old_term[m] = 0; old_log[m] = 0; old_last_term[m] = 0;
			step_down(m);
			has_voted[m] = true; is_trusted[m] = false
		};
		old_entries = (1 << entry_count) - 1 | 128
	}
}
