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
// order.go holds the rule that every copy must pass.
package recovery
