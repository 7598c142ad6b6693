// Package goroutine starts the short-lived goroutines of the request path, cheaply and in a fair order.
package goroutine

// reservedStackBytes makes the runtime allocate a stack of 8 KiB.
const reservedStackBytes = 5 << 10

// GrowStack grows the stack of a new goroutine in one step, while it has few
// frames to relocate. Growth on demand copies it twice, from deep call chains.
func GrowStack() { touchFrame(0) }

// touchFrame has a large frame, which an index of zero does not even clear.
//
//go:noinline
func touchFrame(index int) byte {
	if index == 0 {
		return 0
	}
	var frame [reservedStackBytes]byte
	frame[index] = 1
	return frame[index/2]
}
