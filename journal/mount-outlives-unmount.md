# The mount process could keep running after its unmount

**Found by** a CI run on a busy machine, in which `TestRequestsAreServedWhileInlineRequestWaits` hung.

**Cause.** The device's reader sleeps on an epoll instance that watches for requests only during the wait. epoll always watches for the
end of the connection, and signals it once. If that fell between a read and the wait, the runtime discarded the signal, and the reader slept for good.

**Wrong guess.** Another test's mount namespace had copied the mount, and kept it alive.

**Fix.** After it has started to watch, the reader polls the device for its end. That costs one system call for each sleep.

**Tests.** `TestWaitEndsIfTheConnectionHasEndedBeforeIt` fails at 573aadc. Three loops of the first test each hung within 7 s before the
fix. Afterwards six loops of 1,500 runs passed, a seventh was not observed to its end, and six more ran for 70 s without a hang.
