package serverregistry

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// minCopyTimeout separates a copy that got no reply from its source from one that was refused.
const minCopyTimeout = time.Second

// copyRoute is a circuit breaker for the copies from one server to another. Without it, each file
// would wait for a copy slot of the target, and then for its own timeouts, before it chose another.
type copyRoute struct {
	mutex sync.Mutex
	// timeoutTime is the end of the first of the consecutive timeouts, or zero.
	timeoutTime time.Time
	// err is set once a copy that started after timeoutTime has timed out too.
	err          error
	runningCount int
}

func (r *Registry) getCopyRoute(source, target object.StoreID) *copyRoute {
	route, _ := r.copyRoutes.LoadOrStore([2]object.StoreID{source, target}, new(copyRoute))
	return route.(*copyRoute)
}

// runCopy fails at once while the route is broken and another copy is trying it, unless isUrgent.
func (c *copyRoute) runCopy(isUrgent bool, run func() error) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil && c.runningCount > 0 && !isUrgent {
		return fmt.Errorf("an earlier copy between these servers: %w", c.err)
	}
	c.runningCount++
	c.mutex.Unlock()
	startTime := time.Now()
	err := run()
	c.mutex.Lock()
	switch c.runningCount--; {
	case !errors.Is(err, control.ErrSourceFailed):
		c.timeoutTime, c.err = time.Time{}, nil
	case time.Since(startTime) < minCopyTimeout:
	case c.timeoutTime.IsZero():
		c.timeoutTime = time.Now()
	case !startTime.Before(c.timeoutTime):
		c.err = err
	}
	return err
}
