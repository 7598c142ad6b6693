/*
 * The repair order of one file with two mirrors (internal/mds/recovery/order.go).
 *
 * Writers with arbitrarily delayed writes, a copy, and a metadata server (MDS)
 * that can crash run concurrently. Three properties hold in every state. Each
 * WITHOUT_* macro removes one precondition of a copy, and then one of them fails.
 *
 * A mirror is one block. The value of a write is its epoch.
 */

#define SOURCE 0
#define TARGET 1
#define MAX_EPOCH 4

/* The data servers. */
byte data[2];
byte minimum_epoch[2];
byte copy_epoch; /* of the running copy, or 0; the copy survives a crash of the MDS */

/* The log of the MDS. */
byte last_epoch;
bool has_intent;
bool is_unverified;
bool is_evidence_durable;

/* The memory of the MDS. */
bool has_evidence;
byte round_epoch;
bool is_fenced[2];
bool is_copying;
bool is_copy_finished;

/* Variables for the properties only. */
byte saved;
bool is_repair_unfinished;

#ifdef WITHOUT_DURABLE_EVIDENCE
#define EVIDENCE_RULE has_evidence
#else
#define EVIDENCE_RULE is_evidence_durable
#endif

#if defined(WITHOUT_SOURCE_FENCE)
#define NEEDS_FENCE(mirror) (mirror != SOURCE)
#elif defined(WITHOUT_TARGET_FENCE)
#define NEEDS_FENCE(mirror) (mirror != TARGET)
#else
#define NEEDS_FENCE(mirror) true
#endif
#define FENCE_RULE(mirror) (is_fenced[mirror] || !NEEDS_FENCE(mirror))

#ifdef WITHOUT_INTENT_RELEASE
#define INTENT_RULE true
#else
#define INTENT_RULE !has_intent
#endif

#ifdef WITHOUT_GRANT_GATE
#define GRANT_RULE true
#else
#define GRANT_RULE !is_copying
#endif

#ifdef WITHOUT_EPOCH_CHECK
#define EPOCH_RULE(mirror) true
#else
#define EPOCH_RULE(mirror) (minimum_epoch[mirror] == copy_epoch || !NEEDS_FENCE(mirror))
#endif

inline reset_round() {
	round_epoch = 0; is_fenced[SOURCE] = false; is_fenced[TARGET] = false
}

inline write_mirror(mirror) {
	if
	:: epoch >= minimum_epoch[mirror] -> data[mirror] = epoch; minimum_epoch[mirror] = epoch
	:: else -> is_refused = true
	fi
}

inline fence_mirror(mirror) {
	if
	:: round_epoch > minimum_epoch[mirror] -> minimum_epoch[mirror] = round_epoch
	:: else
	fi;
	is_fenced[mirror] = true
}

/* A writer outlives the return or the revocation of its layout. */
proctype writer(byte epoch) {
	bool is_refused;
	bit first;
	atomic { if :: first = SOURCE :: first = TARGET fi; write_mirror(first) };
	atomic {
		write_mirror(1 - first);
		if
		:: !is_refused && epoch > saved -> saved = epoch
		:: else
		fi
	}
}

active proctype copier() {
	byte block;
end:	do
	:: copy_epoch != 0 ->
		atomic { if :: EPOCH_RULE(SOURCE) -> block = data[SOURCE] :: else -> goto stop fi };
		atomic {
			if
			:: EPOCH_RULE(TARGET) -> data[TARGET] = block; is_copy_finished = is_copying
			:: else
			fi
		};
stop:		atomic { copy_epoch = 0; block = 0 }
	od
}

#if defined(WITH_CLONE) || defined(WITHOUT_CLONE_COMPARISON) || defined(WITHOUT_CLONE_WAIT)
/*
 * One clone at any time, without a fence (internal/mds/recovery/clone.go). Its repair is one step,
 * because the clone has no writer. Afterwards either data server is lost, and the content must not change.
 */
active proctype cloner() {
	byte saved_before;
	byte clone[2];
	bool is_complete[2];
	bit first;
	atomic { saved_before = saved; if :: first = SOURCE :: first = TARGET fi; clone[first] = data[first] };
	atomic {
		clone[1 - first] = data[1 - first];
		is_complete[SOURCE] = true;
#ifdef WITHOUT_CLONE_COMPARISON
		is_complete[TARGET] = true;
#else
		is_complete[TARGET] = (clone[TARGET] == clone[SOURCE]);
#endif
#ifndef WITHOUT_CLONE_WAIT
		if
		:: !is_complete[TARGET] -> clone[TARGET] = clone[SOURCE]; is_complete[TARGET] = true
		:: else
		fi;
#endif
		assert(clone[SOURCE] >= saved_before);
		assert(is_complete[TARGET] && clone[TARGET] == clone[SOURCE]);
		saved_before = 0; clone[SOURCE] = 0; clone[TARGET] = 0; first = 0
	}
}
#endif

active proctype metadata_server() {
	do
	:: atomic {
		/* No saved write is lost. */
		assert(data[SOURCE] >= saved && data[TARGET] >= saved);
		/* The mirrors of a verified file are identical. */
		assert(has_evidence || is_unverified || data[SOURCE] == data[TARGET]);
		/* A repair that has begun to copy is not forgotten. */
		assert(has_evidence || !is_repair_unfinished)
	}
	/* Grant a layout to a new writer, or a newer one to the holder of the intent. */
	:: atomic {
		last_epoch < MAX_EPOCH && (has_intent || GRANT_RULE) ->
		last_epoch++; has_intent = true; is_unverified = true; reset_round(); run writer(last_epoch)
	}
	/* Release the intent, record evidence, sync it, and fence. */
	:: atomic { has_intent -> has_intent = false }
	:: atomic { !has_evidence -> has_evidence = true }
	:: atomic { has_evidence -> is_evidence_durable = true }
	:: atomic { has_evidence && round_epoch == 0 && last_epoch < MAX_EPOCH -> last_epoch++; round_epoch = last_epoch }
	:: atomic { round_epoch != 0 -> fence_mirror(SOURCE) }
	:: atomic { round_epoch != 0 -> fence_mirror(TARGET) }
	/* Start a copy. */
	:: atomic {
		round_epoch != 0 && copy_epoch == 0 && !is_copying &&
		EVIDENCE_RULE && FENCE_RULE(SOURCE) && FENCE_RULE(TARGET) && INTENT_RULE ->
		copy_epoch = round_epoch; is_copying = true; is_repair_unfinished = true
	}
	/* Complete the repair. */
	:: atomic {
		is_copy_finished ->
		has_evidence = false; is_evidence_durable = false; is_unverified = false;
		is_copying = false; is_copy_finished = false; is_repair_unfinished = false; reset_round()
	}
	/* Crash, or give up on a copy. */
	:: atomic { has_evidence = is_evidence_durable; is_copying = false; is_copy_finished = false; reset_round() }
	od
}
