// Package recovery decides what may happen to the mirrors of a file: who may
// write, which mirror may be read, and when a fence or a copy may run. It
// performs no I/O.
//
// A file moves through these states:
//
//	clean -> intent -> unverified -> clean
//	           |           |
//	           v           v
//	        evidence -> fenced -> no intent -> copying -> verified -> clean
//
// The caller serializes the calls on one File. After each group of calls it
// submits the result of TakeEffects to the metadata log, and it replies to a
// client only once that is durable. Plan returns the next I/O to perform.
//
// A File consists of these components. Each has its invariants in its type's comment, and holds
// pointers only to earlier ones:
//
//	fileState      state.go      the Record, its Effects and the current repairRound
//	mirrorPlacer   placement.go  which server gets a new mirror
//	mirrorTrust    trust.go      which mirrors hold all saved data, and the Evidence against them
//	tailTracker    append.go     how much of an uncommitted tail belongs to the file
//	grantQueue     queue.go      which client holds the intent, and which is next
//	repairPlanner  plan.go       the next fence or copy
//
// order.go holds the rule that every copy must pass.
package recovery
