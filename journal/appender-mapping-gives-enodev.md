# A shared mapping of an appender gives `ENODEV` (open)

**Found by** the review of the mount's documented limits. It needs `O_RDWR|O_APPEND` and a kernel before 6.6.

**Cause.** That open bypasses the page cache, and those kernels refuse its shared mappings without a request. The open does not show whether one will follow.

**Failed attempt.** With that open cached, followers of two hosts' appends got 7,000 and 10,869 wrong bytes in two runs on 6.1, and none in one run without the change.
The [later fix for cached appends](follower-reads-cached-append.md) has gaps, so every `fopen` with `a+` would risk wrong bytes to spare a few programs a clear error.

**Test.** `client/appender-mapping-gives-enodev` is the expected failure.
